# Without a spool, two slow XML bodies failed other tenants' large deletes

Status: fixed

**Found by** a model reading [an earlier fix](s3-paused-listings-block-other-tenants.md). With `spool_size = 0` and 1 GiB of memory, two slow bodies of 2.5 MB gave another tenant's DeleteObjects `SlowDown` for 30 s.

**Cause.** If the spool was full, hung or off, a body reserved the memory for its decoding, up to 48 MB, before its first byte arrived.

**Fix.** Such a body arrives in a pool of its own, which charges at most twice the bytes received. It reserves the rest once it is complete.

**Cost.** Without a spool, a body gets `SlowDown` at once while those that are arriving fill a quarter of `upload_memory`.

**Test.** `TestStalledBodiesWithoutASpoolLeaveMemoryToOthers`.
