# An election reset the age behind `HaystorePartCollectionBlocked`.

Status: fixed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** After a restart of the leader, `part_collection_blocked_seconds` started again from 0.

**Cause.** Only the leader's memory had the time of the first failure.

**Fix.** The leader commits that time, and its successor dates the failures of its first pass by it.

**Test.** `TestBlockedDurationOutlastsAnElection`. The finder's scenario, a replaced disk after a crash, [does not block the search](../deletes/given-up-disk-delays-erasure.md), so the test uses an unconfirmed length.
On real processes, with that holder left down, the metric was 37 s after the election.

**Cost.** A command and a field in cluster version 3.
