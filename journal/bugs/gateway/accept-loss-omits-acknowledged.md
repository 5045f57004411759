# `accept-loss` during a site outage could give up an acknowledged object, which `list` and `export` then omitted

Status: fixed

**Found by** a model testing the fixes. Site b died just after a 201. In site a, one holder was lost and the other's file lost its tail. `accept-loss` succeeded, and `admin list` exited with 0 and 9 of 10 objects.

**Cause.** [Without the other site](../directory/outage-seal-keeps-unacknowledged-tail.md), the command took every needle beyond the minimum length for unacknowledged. That length lags by seconds.

**Fix.** The needle must also lie beyond the count of a store that has run since the volume's creation, which no damage to its file changes. In the finder's script `accept-loss` fails, the listing and the
export wait, and the object is restored once site b returns.

**Test.** `TestOnlyNeedlesThatARunningStoreNeverConfirmedAreAcceptedAsLostWithoutTheOtherSite`.

**Cost.** If that store restarts before `accept-loss`, the alarm, `list` and `export` wait until the other site returns or is rebuilt.
