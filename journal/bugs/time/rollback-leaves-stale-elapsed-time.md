# After a rolled-back upgrade, the next upgrade delayed erasure for 72 hours

Status: fixed

**Found by** a model testing the fixes. [The elapsed time](wrong-clocks-destroy-unexpired.md) had caused it.

**Cause.** The older build does not update the saved time, so its whole run looked like an outage.

**Fix.** The time is saved only under cluster version 3, which `4475eda` cannot run. A return to `69aad90` can still leave a stale file.

**Test.** `TestRolledBackUpgradeLeavesNoStaleElapsedTime`.

**Cost.** Until version 3 is committed, a start of all members with wrong clocks can erase early.
