# A takedown of an S3 key lowers the usage twice

Status: fixed

- **Found by:** a model reviewing the S3 API. Two live objects showed as one, and the quota admitted too much.
- **Cause:** the tombstone was subtracted, and so was the same ID in the name table's garbage queue.
- **Fix:** the sum skips queued IDs that have a tombstone.
- **Cost:** each sum reads the tombstones of the volumes in that queue.
- **Test:** `TestQueuedGarbageWithATombstoneIsNotSubtractedAgain`.
