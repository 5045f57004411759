# After a holder died during an upload, rewrites of that volume failed until the trash retention ended.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** the repair finished and the audit passed, but a later drain of a holder never ended. Each job failed with "no reachable copy has the deleted needle".
- **Cause:** the failed attempt's tombstone lay beyond the volume's length, where no rebuilt index covers it. So the job waited for the dead holder to say whether it had a needle that the job would not have copied.
- **Fix:** a job looks only for the trash that it would keep.
- **Test:** `TestRewriteIgnoresTrashBeyondTheLengthWhileAHolderIsSilent`.
- **Cost:** none.
