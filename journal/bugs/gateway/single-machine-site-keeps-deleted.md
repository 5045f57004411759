# A site with one usable machine kept deleted bytes beyond `erase_deadline`.

Status: narrowed

- **Found by:** a model reproducing the known issues.
- **Symptom:** with one of two nodes dead, the other kept a deleted object.
- **Cause:** a shard is removed only on proof of two replicas on distinct machines of its site.
- **Fix:** a replica is [purged in place](../../decisions/store/purge-in-place.md), which removes no shard. The intent protects the neighbouring needles. An earlier prototype compacted the volume to one replica, but the old file had to stay. A lone data fragment of a stripe still keeps its deleted needles until the parity's nodes return or are removed, because a decode would need them. That remainder is [the open bug of degraded stripes](../deletes/degraded-stripe-outlasts-deadline.md), which has the known issue and its test.
- **Test:** `TestSiteWithOneMachineErasesByTheDeadline`, `TestSingleReplicaIsPurgedBeforeTheDeadline`. `TestSingleDataFragmentKeepsDeletedBytesUntilItsParityReturnsOrIsRemoved` asserts that no purge destroys what a decode needs, and that the purge follows the parity's return.
- **Cost:** none.
