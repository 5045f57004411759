# A tus chunk that a fault leaves unrecorded stays until its upload's expiry.

Status: narrowed

**Found by** a model fixing the overlap of tus requests.

**How it showed.** In a test, the register's holders failed after a chunk was stored. The upload's completion did not delete that chunk.

**Cause.** The gateway cannot tell whether the state names the chunk, so it keeps it. Completion and termination delete only the recorded chain. A gateway's crash at that point has the same effect.

**Fix.** A request adds a token to the state before it stores a chunk, and the change that records the chunk removes it. After a failure, the gateway retries in the background, and deletes the chunk if the token is still there. If the gateway stops first, nothing has the chunk's ID, and it expires 24 hours after the upload's creation. A completion that finds a token makes `erasure-status` say `pending` until 12 days after that, when the chunk's volume has expired at the latest. That is a deadline, not a check of the stores. Gateways of earlier builds drop the tokens. Saving the chunk's ID for the next process to delete was rejected untried: a stale file and a rolled-back register are how [acknowledged objects were deleted](bug-settler-deletes-acknowledged-after-site-loss.md).

**Tests.** `TestCompletionDeletesAChunkThatCouldNotBeRecorded`, `TestChunkThatWasRecordedDespiteAnErrorIsKept`, `TestUnknownChunkKeepsAnObjectPendingUntilItsVolumeExpires`. The delete in `TestChunkOfAStoppedGatewayKeepsTheErasurePending` is expected to fail.

**Cost.** One more change of the register for each chunk, and two new fields in it. A failed append also leaves its token.
