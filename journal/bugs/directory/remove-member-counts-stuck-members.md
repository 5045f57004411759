# `remove-member` ended the quorum beside two stuck members

Status: fixed

**Found by** a model testing the core. It made the members stuck with a flipped bit, which [now ends the process](corrupt-member-table-undoes-deletes.md), so its script cannot reach the case. The fix was seen in the consensus simulation only.

**Cause.** Its check counted every peer that it heard.

**Fix.** Stuck, diverged and recovering members do not count.

**Test.** `TestRemovalOfAMemberCountsNoStuckOne`.

**Cost.** None.
