# Deleted bytes outlast `erase_deadline` in a stripe with fewer than four reachable fragments.

Status: narrowed

- **Found by:** a model reviewing the journal.
- **Symptom:** the reachable fragments keep the bytes, and `HaystoreErasureOverdue` fires. So did the reused fragments of a volume that waited for its resync.
- **Cause:** the planner purges no data fragment that an absent parity fragment may need. It purged nothing before a resync, because parity would read over the link.
- **Fix:** a purge that is late no longer waits for the resync, [if both parity fragments are present](late-purge-destroys-returning-stripe.md).
- **Open:** a stripe with an absent parity fragment. A data fragment that is purged before that parity is useless for decoding those blocks. If only three more fragments return and the other site is then lost, live objects are lost although four intact fragments remain. A proof that the other site is complete today does not exclude that. The purge would not finish the erasure either, because the absent parity still encodes the bytes. Keeping data goes first, so the purge waits until the parity's disks return or are removed.
- **Also open:** exactly four reachable fragments, in a site without space for the rewrite that otherwise replaces the purge. A model testing full sites stopped two of seven nodes at 94% full, and found 13 of 79 deleted objects on running disks at twice `erase_deadline`. The same rule of the planner causes it. No fix was attempted.
- **Test:** `TestReusedFragmentsKeepTheEraseDeadlineDuringAResync`. `TestStripeWithOneFragmentKeepsTheEraseDeadline` and `TestStripeWithFourFragmentsInAFullSiteKeepsTheEraseDeadline` are expected to fail.
- **Cost:** such a late purge of parity reads up to three times the deleted bytes over the link, outside the resync's budget.
