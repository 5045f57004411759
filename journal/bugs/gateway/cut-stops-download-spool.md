# During a link cut, a slow `data_dir` kept downloads out of the spool.

Status: fixed

- **Found by** a model testing the fix of [the hung spool](hung-spool-blocks-gateway.md).
- **Symptom:** with spool writes of 0.4 s, 14 of 30 paused players and another clip read got 503.
- **Cause:** the check that ends an upload's wait for the disk during a cut also ended the creation and the write of a download's file.
- **Fix:** downloads use `CreateDownloadFile`, whose files have no such check.
- **Test:** `TestDownloadUsesASlowDiskWhileUploadsAreRefused`.
- **Cost:** none.
