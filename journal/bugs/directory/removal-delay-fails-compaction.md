# `compact --wait` failed if `removal_delay` exceeded 30 s

Status: fixed

**Found by** a model testing the operator's tools.

**Cause.** The wait for the delay counted as a blockage.

**Fix.** It does not count before the first removal is due.

**Test.** `TestCompactionIsNotBlockedWhileItWaitsForTheRemovalDelay`.

**Cost.** None.
