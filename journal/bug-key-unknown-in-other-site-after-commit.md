# For some seconds after an upgrade commits version 3, a new key works in only one site

Status: open

- **Found by** a model checking a record of requests. With one node down, keys from the 5 s after the commit of version 3 got one ID in each site, as all keys do under version 2.
- **Cause:** keys move to one site with the first layout, which follows the commit, and waits up to 5 s for the nodes' reports.
- **Fix:** none. The manual names the layout and its metric. Holding keyed uploads for those seconds was not tried, since an upgrade must fail no request.
- **Test:** it shares that of [the other effect of those seconds](bug-first-layout-keeps-duplicate.md).
- **Cost:** none.
