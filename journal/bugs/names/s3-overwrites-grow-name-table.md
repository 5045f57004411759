# Each overwrite took permanent space in the name table

Status: fixed

**Found by** a model testing the leads of other reports.

**How it showed.** After 150,000 overwrites of 256 keys, a rebuilt table took 8.7 MB instead of 17 KB.

**Cause.** Each finished row of the garbage queue left a tombstone.

**Fix.** From cluster version 5 on, those rows share one tombstone. A merge asks the peer which of its queue's rows remain.

**What failed.** With no tombstone at all, a rebuilt group would stay below the row version that the nodes have seen, and report a loss.

**Cost.** Earlier tombstones stay.

**Test.** `TestFinishedGarbageLeavesNoRecordAndDoesNotReturnWithOldDisks`.
