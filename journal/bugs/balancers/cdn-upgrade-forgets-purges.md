# After a new `cdn-nginx.conf` was installed, the cache served objects that had been purged during a slow fill

Status: fixed

- **Found by:** a model testing the fixes.
- **Cause:** [the move of purge records to plain files](cdn-restart-serves-purged.md) ignored the earlier records, but kept the cached objects.
- **Fix:** the cache's keys have a prefix.
- **Test:** `TestCDNServesNoEntryOfAnEarlierConfiguration`.
- **Cost:** the cache starts empty once.
