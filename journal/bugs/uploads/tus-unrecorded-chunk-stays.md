# A tus chunk that a fault leaves unrecorded stays until its upload's expiry.

Status: fixed

**Found by** a model fixing the overlap of tus requests.

**How it showed.** In a test, the register's holders failed after a chunk was stored. The upload's completion did not delete that chunk.

**Cause.** The gateway cannot tell whether the state names the chunk, so it keeps it. Completion and termination delete only the recorded chain. A gateway's crash at that point has the same effect.

**Fix.** A request adds a token to the state before it stores a chunk, and the change that records the chunk removes it. A completion that finds a token links the object to the upload's [unacknowledged chunks](../../decisions/gateway/upload-outcomes.md). Each chunk's needle names its upload, so the directory finds it after a crash too, and discards it after the delete of the object. An earlier fix could only keep `erasure-status` at `pending` for 13 days.

**Tests.** `TestUnrecordedChunkIsLinkedAndFollowsTheDeleteOfItsObject`, `TestChunkThatWasRecordedDespiteAnErrorIsKept`, `TestUnrecordedChunkOfVersion3KeepsTheErasurePendingUntilItExpires`.

**Cost.** One more change of the register for each chunk.
