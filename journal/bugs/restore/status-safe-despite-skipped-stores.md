# `status` said `safe` while stores that a restore had skipped held the only copies of an object

Status: fixed

**Found by** a model testing the operator's tools.

**Cause.** [An earlier fix](skipped-store-passes-guards.md) covered `admin audit`, but not the audit within `status`.

**Fix.** The counts stay lower bounds while such stores may hold an unknown volume, so the data is `unknown`. The detail is the general "still counting copies"; `admin audit` names the store.

**Test.** `TestSkippedHoldersOfAnUnknownVolumeFailTheAuditAndNeedForce`.

**Cost.** None.
