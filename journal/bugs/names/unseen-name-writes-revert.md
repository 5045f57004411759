# Names revert without an error after a rollback of both sites

Status: narrowed

**Found by** a model reviewing the journal.

**How it showed.** If all processes were killed within 10 s of a write, or if the nodes that knew of it returned only after a later write, both sites served the older names.

**Cause.** A node saved its version every 10 s. And it was only a number, which every write under a new leader exceeds. Two restarted groups also verified each other after 5 s, even if no node had reported.

**Fix.** A gateway syncs its witness file before it acknowledges a write. The file also has the mark of the latest write, and a group that does not cover that mark reports the loss, whatever its row version.
A restarted group verifies its peer only once its own directory is verified, which after a restart of both sites takes most nodes of one, a witness or `confirm-disks`.

**Second fix.** A gateway acknowledged a write without its file if that failed, or took over 1 s. It now answers 503, at once after a failure and otherwise after 5 s. The write keeps its effect and its object.

**What remains.** Most nodes of one site run, and none has seen a lost write: they have old disks too, were down, or stopped within about 2 s of it while its gateway stays down. The names then revert until an informed node returns.
As for [tombstones](../directory/both-rollbacks-serve-deleted.md), each running process has the same disk and messages as after a power loss at the time of the snapshots.
Waiting for every gateway would close the last two cases, and stop S3 after each power loss of both sites that a gateway does not survive. Among 3,000 gateways that is every such power loss, so it was rejected.

**What failed.** Intervals of issued versions can report a loss that did not happen, since a group never sees a version that was overwritten before its push. And at first the write's version did not count as required, so the return of current disks could not end such a loss; the simulator found that.

**Cost.** Each S3 write waits for a replacement of that file, which concurrent writes share. Other nodes replace theirs about once a second while names change. A gateway whose `data_dir` has failed acknowledges no S3 write.
After a restart of both sites, names answer 503 for as long as IDs do.

**Test.** `TestWriteReturnsOnlyOnceTheWitnessFileHasIt`, `TestWriteIsNotAcknowledgedWithoutTheWitnessFile`, `TestRollbackOfBothSitesIsNoticedWhenAWitnessReturns`, `TestNamesAfterARestartOfBothSitesNeedMostNodesOfOne`, and against false alarms `TestWitnessReportsNoLossAfterEachSiteWasRolledBackAndRebuilt`.
`TestRollbackOfBothSitesWithoutAnInformedNodeRevertsNoName` is expected to fail.
