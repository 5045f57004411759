# More than eight overlaps in a tus upload kept its erasure `pending` for 13 days.

Status: fixed

- **Found by** a model reading the code of uploads. It showed on real processes when each of 13 `PATCH` requests was sent three times at once.
- **Cause:** the upload's state lists at most eight discarded chunks. Further ones kept their tokens, which stand for [unknown chunks](../uploads/tus-unrecorded-chunk-stays.md).
- **Fix:** a full list is linked to its first chunk in the directories, where the completion reads it. The state takes 32 tokens, so only more simultaneous requests than that count as an unknown chunk.
- **Test:** `TestEveryChunkOfManyOverlapsIsLinkedToTheObject`.
- **Cost:** a commit in both directories for every seven further overlaps. If an earlier build completes such an upload, or its directory does not answer, the erasure still waits.
