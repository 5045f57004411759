# One spool write of over 10 s reset every download in the spool.

Status: fixed

- **Found by** a model testing the fix of [the hung spool](hung-spool-blocks-gateway.md).
- **Symptom:** while writes stalled for 13 s and reads worked, 32 of 40 downloads were reset.
- **Cause:** the watchdog refused every operation while one was overdue, and a refused read ends its download.
- **Fix:** the reads of downloads start regardless, in 64 slots of their own. Each keeps its timeout of 10 s.
- **Test:** `TestSpooledDownloadIsReadWhileOtherOperationsHang`, `TestHungReadFailsOnlyItsDownload`.
- **Cost:** a hung spool blocks up to 128 threads in place of 64.
