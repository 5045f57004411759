# A full site that loses a node never recovers, whatever is deleted

Status: narrowed

- **Found by:** a model testing fleet management. After two thirds of the objects were deleted, all 74 repairs still waited for space, and the disks held 107 of 107 MiB.
- **Cause:** only a volume with all its shards had its garbage measured, so no compaction of a degraded stripe was ever due. The design relied on the erasure to free that space, but an erasure had become a purge in place.
- **Fix:** once a repair lacks space, the leader measures the surviving data fragments or the one replica, and extrapolates to the lost ones. A stripe with four fragments may be compacted too. A repair that has space is not delayed by a measurement.
- **Cost:** the estimate can be wrong if the deletes are uneven. A store then refuses the job, which waits for space.
- **Wrong guess:** that the measurement would suffice. The new stripe needs space on a sixth machine, and in one of two runs no disk had a free byte. Such a stripe now becomes two replicas in its holders' reserves, if those are smaller than its fragments.
  That frees space on the other holders for the next stripes. With five fragments it takes more than 37.5% of garbage; below that, a site without space on a sixth machine still waits. `TestDegradedStripeIsCompactedAlthoughOnlyItsHoldersHaveSpace` is expected to fail.
- **Rejected for that remainder (argued, not built):** a new stripe of five fragments frees nothing, because the proof of a removal keeps the old five until a stripe has six. With five witnesses, one fault during a removal would leave no redundancy.
  A sixth fragment in the reserve of another machine would stay there, and take the space with which that machine compacts. Garbage that lies only in lost fragments is not measured either.
- **Tests:** `TestDeletesLetADegradedStripeBeRepairedInAFullSite`, `TestDegradedStripeWithMuchGarbageNeedsOnlyTheReservesOfItsHolders`.
- **Changed test:** the fix left 13 repairs undone in `TestSiteWithMixedDisksRunsAtNinetyPercentAndLosesTwoRacks`. None of them was in a backlog: the simulation, unlike the scheduler, did not queue a job again whose urgency had changed and then changed back.
  It does now. Its limits, workload and seed are the same.
