# A gateway's batch of deletes in over 16,384 volumes was refused whole

Status: fixed

**Found by** a model reading the code. It was shown in tests, and not on real processes.

**Cause.** The leader refuses a call with that many volumes, but the gateway bounded only the needles. Seventeen concurrent batch deletes of 1,000 objects could all fail together, and an orphan queue
of that size was refused at every retry.

**Fix.** The gateway refuses only the delete that would exceed the limit, and sends at most 16,384 orphans in a call.

**Tests.** `TestBatchRefusesOnlyTheDeleteThatExceedsTheVolumeLimit`, `TestOrphansOfTooManyVolumesTakeSeveralCalls`.

**Cost.** None.
