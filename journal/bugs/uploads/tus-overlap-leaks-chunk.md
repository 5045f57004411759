# Overlapping tus requests left live chunks, also beyond `max_size`.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** A `PATCH` stalled, and the client resumed on a new connection. The stalled request's chunk stayed readable after the object's delete.
100 overlapping requests on a path signed for 100 KB left 9.9 MB.

**Cause.** Each request extended its own chain of chunks. The state kept the longest, and forgot the others.

**Fix.** There is one chain, which a chunk extends only at its end. A request first skips the bytes that others have recorded meanwhile, if their checksums match its own.
Otherwise, or if it loses a race, it gets 409 and deletes its chunk. A fault can still [leave a chunk unrecorded](tus-unrecorded-chunk-stays.md).

**Tests.** `TestOverlappingPatchesLeaveNoChunk`, `TestConcurrentPatchesKeepOneChunk`.

**Cost.** One more read of the register for each chunk.
