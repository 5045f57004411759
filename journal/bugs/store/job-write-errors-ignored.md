# A disk that failed the writes of every job blocked the erasure of its volumes.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** eight compactions failed in a row on an exhausted thin pool, while the status called the disk healthy.
- **Cause:** the errors of a job only caused a probe, whose overwrite succeeded. Each retry preferred the same holders.
- **Fix:** after three such errors within 10 minutes the disk reports a problem, so it gets no new shards. After three failures a rewrite prefers no holder. Counting the errors like those of appends made the store refuse builds, which `TestErrorAtEveryStepLeavesSourcesAndNoPartialFiles` rejected.
- **Test:** `TestDiskReportsAProblemAfterFailedBuilds`, `TestRewriteStopsPreferringItsHoldersAfterFailures`.
- **Cost:** such a disk is avoided for 10 minutes.
