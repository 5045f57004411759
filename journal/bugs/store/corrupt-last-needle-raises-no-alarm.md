# The audit passed although the last acknowledged needle of the only surviving write replica was corrupt.

Status: narrowed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** After a crash of all nodes, three holders lost their disks and the fourth had a flipped bit in its last object. That object answered 503, and the audit exited with 0.

**Cause.** A corrupt last record looks like a torn append, and no process was left to give the length.

**Fix.** Every 3 s a writer reports its volumes' counts of durable needles, which both directories keep as minimum lengths. A needle below that length is missing, and raises the alarm.

**What remains.** The needles since the last report, which is [the open bug of a lost tail](../operations/audit-passes-after-given-up-replica.md), with its known issue and test.

**Tests.** `TestLengthCoversTheReportedNeedlesThatAllWriteReplicasLost`, `TestDurableCountIsReportedUntilTheDirectoryHasIt`, `TestNeedleBelowTheMinimumLengthIsNeverDismissed`.

**Cost.** A commit for each active gateway every 3 s, at most 200 a second in a site; beyond 600 gateways the reports lag further. No request waits for them. It needs cluster version 3.
