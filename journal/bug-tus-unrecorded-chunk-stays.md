# A tus chunk that a fault leaves unrecorded stays until its upload's expiry.

Status: open

**Found by** a model fixing the overlap of tus requests.

**How it showed.** In a test, the register's holders failed after a chunk was stored. The upload's completion did not delete that chunk.

**Cause.** The gateway cannot tell whether the state names the chunk, so it keeps it. Completion and termination delete only the recorded chain. A gateway's crash at that point has the same effect.

**Fix.** None yet. It needs a durable list of such chunks, settled against the state later. The chunk expires 24 hours after the upload's creation.

**Tests.** `TestCompletionDeletesAChunkThatCouldNotBeRecorded` is expected to fail.

**Cost.** None.
