# A download continued after its object had expired

Status: fixed

**Found by** a model testing the gateway with paused downloads.

**Cause.** Later segments checked only for a tombstone.

**Fix.** Each segment checks the expiry too.

**Cost.** None.

**Test.** `TestDownloadEndsAtTheSegmentAfterItsExpiry`.
