# A full site that loses a node never recovers, whatever is deleted

Status: fixed

- **Found by:** a model testing fleet management. After two thirds of the objects were deleted, all 74 repairs still waited for space, and the disks held 107 of 107 MiB.
- **Cause:** only a volume with all its shards had its garbage measured, so no compaction of a degraded stripe was ever due. The design relied on the erasure to free that space, but an erasure had become a purge in place.
- **Fix:** once a repair lacks space, the leader measures the surviving data fragments or the one replica, and extrapolates to the lost ones. A stripe with four fragments may be compacted too. A repair that has space is not delayed by a measurement.
- **Cost:** the estimate can be wrong if the deletes are uneven. A store then refuses the job, which waits for space.
  The new stripe needs room for one compacted fragment on a sixth machine; the last 1% of each disk is kept for such work.
- **Test:** `TestDeletesLetADegradedStripeBeRepairedInAFullSite`.
- **Changed test:** the fix left 13 repairs undone in `TestSiteWithMixedDisksRunsAtNinetyPercentAndLosesTwoRacks`. None of them was in a backlog: the simulation, unlike the scheduler, did not queue a job again whose urgency had changed and then changed back.
  It does now. Its limits, workload and seed are the same.
