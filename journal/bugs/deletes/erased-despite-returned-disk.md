# `erasure-status` ignores a removed disk that had returned after `confirm-destroyed`.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a removed node was confirmed as destroyed by mistake, returned with its disk, took an upload, and was removed again. The command said `erased` while the disk had the bytes. Without the confirmation it said `pending`. A wiped disk has a new ID, and is not affected.
- **Cause:** `KnownDisk.IsDestroyed` is never cleared, and wins every merge between the sites.
- **Fix:** from cluster version 4, a disk that is attached while it counts as destroyed gets the next generation, which wins the merge. Only clearing the flag had failed: the other site kept it, and gave it to a rebuilt directory.
- **Test:** `TestErasureWaitsForADiskThatReturnedAfterItsConfirmedDestruction`.
- **Cost:** none.
