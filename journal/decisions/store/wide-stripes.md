# Wide stripes for cold volumes

With 4+2 in each site, the fifth year stores 3.1 bytes for each live byte; the target is 2.6. Old volumes are therefore rewritten as 10+2.
[background-work.md](../../../docs/design/background-work.md#wide-stripes) has the rules.
