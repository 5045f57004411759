# A full site that loses a node never recovers, whatever is deleted

Status: fixed

- **Found by:** a model testing fleet management. After two thirds of the objects were deleted, all 74 repairs still waited for space, and the disks held 107 of 107 MiB.
- **Cause:** only a volume with all its shards had its garbage measured, so no compaction of a degraded stripe was ever due. The design relied on the erasure to free that space, but an erasure had become a purge in place.
- **Fix:** once a repair lacks space, the leader measures the garbage. A parity fragment has the indexes of all four data fragments, so the result is exact for lost ones too. A repair that has space is not delayed by a measurement.
  Without space on a sixth machine, the stripe becomes two replicas in its holders' reserves if those are smaller, and otherwise a partial stripe with as many fragments as it had. That frees space for the sixth fragments of other stripes.
  The old fragments are removed only while the new stripe has all its data fragments, and no fewer fragments than the old one. If the sixth holder returns before that, it gets the new sixth fragment in its reserve first.
- **Cost:** a lost holder that returns after the removal has a useless fragment, so the stripe has five until its repair. A stripe with four fragments would risk the site's only copy that way, so it waits until the lost nodes or disks are removed.
  A sixth fragment still needs a sixth machine with space. Stores of earlier builds refuse the job, which is retried.
- **Wrong guesses:**
  - That a measurement of the surviving data fragments would suffice. It missed uneven deletes, and the new stripe needed space on a sixth machine.
  - That a damaged fragment is no redundancy. The model found a removal that left five fragments where six had decoded.
  - That the partial stripe may vouch for any candidate. The model removed the two replicas of an aborted job with it.
  - That the sixth fragment is an ordinary repair, which stops at 95%. On real processes 13 and 36 stripes then stayed degraded, against 5 and 12 before the change. It now has the limit of the compaction that it completes.
- **Tests:** `TestDeletesLetADegradedStripeBeRepairedInAFullSite`, `TestDegradedStripeIsCompactedAlthoughOnlyItsHoldersHaveSpace`, `TestPartialStripeReplacesOnlyAStripeWithoutMoreFragments`, `TestPartialStripeIsMeasuredDecodedAndCompleted`.
  `TestPartialStripeSurvivesEverySequenceOfFaults` explores one fault after the loss, and passed once with two (6.2 million states). The model had required six fragments for every removal; with a partial stripe as witness it requires as many as the removed stripe had.
- **Changed test:** the first fix left 13 repairs undone in `TestSiteWithMixedDisksRunsAtNinetyPercentAndLosesTwoRacks`. None of them was in a backlog: the simulation, unlike the scheduler, did not queue a job again whose urgency had changed and then changed back.
  It does now. Its limits, workload and seed are the same.
