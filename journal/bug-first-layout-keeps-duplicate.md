# A repeat that overlaps the first register layout leaves a duplicate

Status: open

**Found by** `TestIdempotencyKey`, once, 1.4 s after a new cluster had committed version 3. Its cause was inferred from the logs, and then staged in a test. A model testing the fixes saw such a duplicate in 2 of 11 starts, and did not trace it.

**Cause.** The loser was proposed in epoch 0, whose majorities need not intersect those of the winner. Nothing proves that no repeat has its ID, so it is kept, and gets no copy link.

**Fix.** None for the duplicate, which is only logged and counted for `HaystoreUnreferencedObjects`. A new cluster could refuse registers until its first layout; that was not tried.

**Test.** `TestRepeatThatOverlapsTheFirstLayoutLeavesNoDuplicate` requires the report, and has the deletion as an expected failure.

**Cost.** None.
