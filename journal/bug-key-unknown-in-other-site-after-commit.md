# The manual let keys work in both sites a few seconds too early in an upgrade

Status: fixed

- **Found by** a model checking a record of requests. With one node down, keys from the 5 s after the commit of version 3 got one ID in each site, as all keys do under version 2.
- **Cause:** keys move to one site with the first layout, which follows the commit, and waits up to 5 s for the nodes' reports.
- **Fix:** only in the manual, which names the layout and its metric. Holding keyed uploads for those seconds was not tried, since an upgrade must fail no request.
- **Test:** none.
- **Cost:** none.
