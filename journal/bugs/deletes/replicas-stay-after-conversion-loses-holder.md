# In a full site, a converted volume's replicas kept deleted bytes if a holder was lost before their removal

Status: fixed

- **Found by:** a model testing the [fix for compacted stripes](old-stripe-stays-after-loss-of-data-fragment.md). The bug is older than that fix.
- **Symptom:** a fragment's node died within `removal_delay` of a conversion, and the disks filled before the repair. Objects that were deleted afterwards stayed in both replicas for over twice `erase_deadline`. No object was lost. With three volumes, two runs found space and erased everything.
- **Cause:** the removal of replicas waits for six fragments, and a purge patched only the fragments.
- **Fix:** replicas that stay beside a stripe are purged in place, whenever the stripe has no purge to run. A decode reads only fragments, so no live needle depends on a replica's deleted bytes. The rules for removals are unchanged.
- **Rejected from reading the code:** one purge for fragments and replicas. It is limited to the needles that the parity reports, which excludes those that the conversion dropped. Removing the replicas beside five fragments would reduce the redundancy.
- **Cost:** one more purge of two shards. The replicas still take space until the repair has finished.
- **Limit:** a damaged replica, or one whose purges keep failing, keeps its bytes until the repair. While the replicas stay, a purge does not advance the age of the oldest unerased delete, so continuous deletes can raise `HaystoreErasureOverdue` although the bytes are erased.
- **Tests:** `TestConvertedVolumeThatLosesAFragmentInAFullSiteKeepsTheEraseDeadline`, `TestReplicasBesideADegradedStripePurgeTheNeedlesThatItDropped` and `TestReplicasBesideADegradedStripePurgeMarkedNeedlesAtOnce`.
