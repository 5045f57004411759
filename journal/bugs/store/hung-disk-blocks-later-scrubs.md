# One hung read blocked every later scrub of its node

Status: fixed

**Found by** a model testing storage. After a read hung during `admin scrub`, no scrub of that node ended, even after `remove-disk`.

**Cause.** A scrub held a slot of the whole node until every disk had finished.

**Fix.** Each disk has its own slot. A scrub stops waiting for a disk that is removed or has stalled for 10 s, finishes the others, and fails with the disk's path.

**Test.** `TestHungDiskFailsItsScrubAndBlocksNoLaterOne`.

**Cost.** None.
