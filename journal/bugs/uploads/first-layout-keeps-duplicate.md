# A repeat that overlapped the first register layout left a duplicate

Status: closed. What remained needs a running cluster or process of version 1 or 2, which [version 4 does not support](../../decisions/system/old-versions.md). Its expected-to-fail test is deleted.

- **Found by** `TestIdempotencyKey`, once, 1.4 s after a new cluster had committed version 3. Its cause was inferred from the logs, and then staged in a test. A model testing the fixes saw such a duplicate in 2 of 11 starts, and did not trace it.
- **Cause:** the loser was proposed in epoch 0, whose majorities need not intersect those of the winner. Nothing proves that no repeat has its ID, so it is kept.
- **Fix:** a new cluster uses no epoch 0. Its first requests wait up to 10 s for the layout, so `TestIdempotencyKey` needs no wait of its own.
- **What remains:** the same overlap at an upgrade from version 2, where epoch 0 is in use. Holding all keyed uploads until the layout could exhaust the gateways' memory at full load, and was not tried. The duplicate is linked for `erasure-status`, and counted for `HaystoreUnreferencedObjects`.
- **Tests:** `TestOnlyANewClusterWaitsForItsFirstLayout`. `TestRepeatThatOverlapsTheFirstLayoutLeavesNoDuplicate` requires the link and the report, and has the deletion as an expected failure.
- **Cost:** that wait, and a field in the heartbeat's reply.
