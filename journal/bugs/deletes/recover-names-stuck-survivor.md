# `directory recover` gave no leader while a stuck survivor ran

Status: fixed

**Found by** a model testing the core. It made the members stuck with a flipped bit, which [now ends the process](../directory/corrupt-member-table-undoes-deletes.md), so its script cannot reach the case. The fix was seen in the consensus simulation only.

**Cause.** Among equal logs it named the lowest ID, and a stuck member obeys no order.

**Fix.** It names no stuck member. If one has the newest log, it waits and logs that reason.

**Test.** `TestForcedRecoveryNamesNoStuckSurvivor`.

**Cost.** None.
