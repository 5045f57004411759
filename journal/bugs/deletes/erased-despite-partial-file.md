# `erasure-status` said `erased` while the partial file of a job had the bytes.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** the target of a move was killed, and restarted with a read-only disk.
- **Cause:** the mount only logged that it could not remove the file. The inventory omitted it, so the directory forgot the shard.
- **Fix:** the inventory reports such a file as a damaged shard, and the removal of a shard covers its partial file.
- **Test:** `TestPartialFileIsReportedUntilItIsRemoved`.
- **Cost:** none.
