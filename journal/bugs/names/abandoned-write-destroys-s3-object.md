# Unacknowledged writes on returning disks destroyed acknowledged objects

Status: fixed

**Found by** a model testing the name table.

**How it showed.** UploadPart and CompleteMultipartUpload got 503, their site ran on older disks, and the clients completed or aborted the uploads. After the newer disks had returned, 6 of 16 keys answered 503 for good.

**Cause.** The abandoned outbox took effect after the merge, with conditions that no longer held. It queued bound parts as garbage, and bound deleted ones.

**Fix.** A merging group holds its outbox back, asks the peer for those rows, and writes the peer's state over any that the peer lacks. It keeps the outbox if the peer is not current, because it may then hold the only copy of a write. UploadPart also names its object as the guard of its garbage.

**What failed.** Deleting the rows would lower the row version, on which the detection of losses depends. Wiping the group before the merge would lose everything if the peer failed during it.

**Cost.** One call for each 128 KiB of outbox at a merge, from cluster version 5 on. The object of a reverted PUT stays stored without a name.

**Test.** `TestWritesOfAnAbandonedHistoryHaveNoEffect`, `TestGarbageQueueOmitsTheIDsOfItsGuardRow`, and the simulator's kind `returning-disks`.
