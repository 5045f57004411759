# A min_hedge_delay above 50 ms had no effect on reads

Status: fixed

**Found by** an occasional failure of `TestOneDiskReadPerObjectOrRange`, which sets 5 s.

**Cause.** The cap on the measured delay also applied to the setting.

**Fix.** The setting is applied after the cap.

**Test.** `TestNoHedgePrecedesMinHedgeDelay`.

**Cost.** None with the default of 10 ms.
