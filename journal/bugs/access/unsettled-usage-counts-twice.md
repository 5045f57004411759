# Objects behind a slow upload count twice after a gateway's pause or a rebuild

Status: fixed

- **Found by:** a model testing the fixes of usage. With 12 MiB stored, the usage was 24 MiB and marked accurate, and a quota of 20 MiB refused an upload of 1 MiB.
- **Cause:** [an earlier fix](slow-upload-hides-usage.md) added each writer's sum of unsettled objects without a condition, although the directory had counted them from their headers.
- **Fix:** a writer sends one sum per volume, with its first needle. The leader skips a sum if the settled count has passed that needle, or a recount reads the whole volume.
- **Cost:** one read of a volume's record per sum, every 5 s.
- **Test:** `TestUnsettledUsageIsSkippedAfterTheHeadersAreCounted`.
