# A seal during a site outage could raise an alarm that nothing cleared

Status: fixed

**Found by** a model testing the fixes. An upload had reached one of the survivor's two replicas, whose machine died after the seal. The audit and `admin list` failed, and `accept-loss` was refused.

**Cause.** [One store's count no longer lowers a length](memory-rollback-seals-short.md), so the seal includes that needle. `accept-loss` needed the other site.

**Fix.** It does not for needles beyond the minimum length of an exact volume, [if a running store never confirmed them](../gateway/accept-loss-omits-acknowledged.md). The alarm itself is right, because the shorter replica may have been rolled back.

**Test.** `TestOnlyNeedlesBeyondTheMinimumLengthAreAcceptedAsLostWithoutTheOtherSite`.
The finder's script expects no alarm. With `accept-loss` added, in 2 of 2 runs on real processes the audit failed before it and passed after it, and the listing had every acknowledged object, all with the other site down.

**Cost.** The operator has to run `accept-loss`.
