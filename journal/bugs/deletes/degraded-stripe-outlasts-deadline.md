# Deleted bytes outlast `erase_deadline` in a stripe with fewer than four fragments, or during a resync.

Status: open

- **Found by:** a model reviewing the journal.
- **Symptom:** the reachable fragments keep the bytes, and `HaystoreErasureOverdue` fires.
- **Cause:** the planner purges no data fragment that an absent parity fragment may need, even if the other site has the volume.
- **Fix:** not built. The planner would need proof that the other site has every live needle.
- **Test:** `TestStripeWithOneFragmentKeepsTheEraseDeadline`, expected to fail.
- **Cost:** none.
