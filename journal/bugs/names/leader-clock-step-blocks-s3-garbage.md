# A leader's wrong clock kept deleted S3 objects on the disks

Status: fixed

**Found by** a model testing the core.

**How it showed.** Objects of keys that were deleted while the leader's clock was 60 days ahead stayed live after its correction, as long as other keys were overwritten.

**Cause.** The garbage queue was ordered by the wall time, and its scan stops at the first row that is not due.

**Fix.** From cluster version 5 on, it is ordered by the row version, which decides when a row is due.

**Cost.** None.

**Test.** `TestGarbageIsCollectedInTheOrderOfItsWritesWhateverTheClock`.
