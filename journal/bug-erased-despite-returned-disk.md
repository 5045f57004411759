# `erasure-status` ignores a removed disk that had returned after `confirm-destroyed`.

Status: open

- **Found by:** a model testing the operator's tools.
- **Symptom:** a removed node was confirmed as destroyed by mistake, returned with its disk, took an upload, and was removed again. The command said `erased` while the disk had the bytes. Without the confirmation it said `pending`. A wiped disk has a new ID, and is not affected.
- **Cause:** `KnownDisk.IsDestroyed` is never cleared, and wins every merge between the sites.
- **Fix:** none. A prototype cleared the flag in `RegisterNode`, and passed the test. But the other site kept the flag, so a rebuilt directory ignored the disk again. Members of earlier builds would also apply that command differently. A fix needs a generation in the record, under a new cluster version.
- **Test:** `TestErasureWaitsForADiskThatReturnedAfterItsConfirmedDestruction`, an expected failure.
- **Cost:** none.
