# In a full site, a converted volume keeps its replicas if a holder is lost before their removal

Status: open

- **Found by:** a model testing the [fix for compacted stripes](old-stripe-stays-after-loss-of-data-fragment.md). The bug is older than that fix.
- **Symptom:** a fragment's node died within `removal_delay` of a conversion, and the disks filled before the repair. Objects that were deleted afterwards stayed in both replicas for over twice `erase_deadline`. No object was lost. With three volumes, two runs found space and erased everything.
- **Cause:** the removal of replicas waits for six fragments, and a purge patches only the fragments.
- **Not tried:** removing the replicas once the stripe has its data fragments and one parity fragment, or purging the replicas in place. Two earlier changes of the rules for removals and purges [lost data](../directory/accept-loss-removes-decodable-stripe.md), and no time was left to test a third.
- **Until then:** free space on one more machine lets the repair finish, and the replicas are removed.
- **Test:** `TestConvertedVolumeThatLosesAFragmentInAFullSiteKeepsTheEraseDeadline`, expected to fail.
