# Three stuck members granted no lease while two healthy ones ran

Status: fixed

**Found by** a model testing the core, during a cut. It made the members stuck with a flipped bit, which [now ends the process](corrupt-member-table-undoes-deletes.md), so its script cannot reach the case. The fix was seen in the consensus simulation only.

**Cause.** A stuck member passed no read barrier if any peer had applied more, and the two that had were no quorum.

**Fix.** While a peer is ahead, only stuck members count toward the barrier. They cannot have applied the command, whereas a member that merely lacks it may have been rolled back.

**Test.** `TestStuckMajorityPassesReadBarriersBesideMembersThatAreAhead`.

**Cost.** None. A cursor beyond the failed command has [its own entry](stuck-majority-reports-rollback.md).
