# A restore ignored the delete logs of some running gateways, and deleted objects returned

Status: fixed

**Found by** a model testing the fixes, with a skipped node that ran without one disk, and with a backup of cluster version 2.

**Cause.** The restore read only the unskipped gateways that the backup listed or that had registered. A backup of version 2 lists none.

**Fix.** It also tries every other known node, and ignores their errors.

**Test.** `TestRestoreReadsTheDeleteLogOfASkippedNodeThatRuns`.

**Cost.** A restore waits for one failed call to each skipped node, 32 at a time.
