# After a restore, a new consumer of the feed always got 410.

Status: fixed

- **Found by:** a model testing tenants and the feed.
- **Symptom:** the backup was taken during deletes. Every request without a cursor then answered `feed_gap`.
- **Cause:** each page of a scan had the current heads of the feed, also after the history's last page, so the restored head lay beyond the last record.
- **Fix:** the pages after the history have no heads. A backup from before this fix can still leave that hole, which `cursor=now` passes.
- **Test:** `TestScanDuringDeletesLeavesNoHoleInTheFeed`.
- **Cost:** none.
