# A tus upload of several requests completed only while both directories had a majority

Status: fixed

**Found by** a model comparing the promises of two releases. The last `PATCH` got 503, and the client resumed once the directories answered.

**Cause.** The completion linked its chunks to the object in both directories before it returned the ID. Without the links, `erasure-status` could say `erased` while a chunk has the bytes.

**Fix.** If the links fail, the gateway stores [a marker](../../../docs/design/upload-outcomes.md#a-tus-completion-without-a-directory), which needs no directory, and commits the links later.
The record of unacknowledged needles already survives a crash, so the marker keeps the erasure `pending` with no new format.

| rejected | reason |
|---|---|
| a queue in `data_dir`, as in cluster version 3 | The loss of that disk would give a false `erased`. |
| a marker that expires with the chunks | Its expiry needs a volume of its own, and so a directory. |
| a marker in a group of chunks | The directories never remove that record, so the erasure would stay `pending` for good. |

**Cost.** Such a completion waits about 6 s for the directories first.
Objects above 16 MiB, and several uploads to one signed path, need the directories as before.

**Test.** `TestTusUploadOfTwoRequestsCompletesWithoutADirectory` and `TestErasureWaitsForTheLinksOfAMarkedObject`. On real processes, completions succeeded with all members of either site killed.
