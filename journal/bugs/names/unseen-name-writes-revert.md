# Names reverted without an error after a rollback of both sites

Status: fixed

**Found by** a model reviewing the journal.

**How it showed.** If all processes were killed within 10 s of a write, or if the nodes that knew of it returned only after a later write, both sites served the older names.

**Cause.** A node saved its version every 10 s. And it was only a number, which every write under a new leader exceeds.

**Fix.** A gateway syncs its witness file before it acknowledges a write. The file also has the mark of the latest write, and a group that does not cover that mark reports the loss, whatever its row version. Until a node with that file is reachable, the rollback still looks like a restart.

**What failed.** Intervals of issued versions can report a loss that did not happen, since a group never sees a version that was overwritten before its push. And at first the write's version did not count as required, so the return of current disks could not end such a loss; the simulator found that.

**Cost.** Each S3 write waits for a replacement of that file, which concurrent writes share. Other nodes replace theirs about once a second while names change. If the file cannot be saved within 1 s, the write is acknowledged without it.

**Test.** `TestWriteReturnsOnlyOnceTheWitnessFileHasIt`, `TestRollbackOfBothSitesIsNoticedWhenAWitnessReturns`, and against false alarms `TestWitnessReportsNoLossAfterEachSiteWasRolledBackAndRebuilt`.
