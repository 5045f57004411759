# A request could get 503 in the instant in which a restarted node rejoined the registers.

Status: fixed

- **Seen:** one tus request of 3,206, and one of 9,560, got 503 during rolling restarts. Their error texts were not kept.
- **Cause, found by reading:** a holder refuses the old epoch as soon as a transfer names the new one, but has the new layout only a moment later. Meanwhile it cannot redirect. If the restarted holder still marked its answer, the proposer took the refusal for silence, and failed with `ErrRefillPending` instead of waiting its second.
- **Fix:** the proposer asks that holder for the new holders for up to that second.
- **Not proved:** that this caused the two failures. Without the fix, 60,000 requests beside restarts did not repeat them. Runs that shared their cores with a compiler failed in bursts, all with `overloaded`.
- **Test:** `TestReadAwaitsTheLayoutOfAHolderThatHasEnteredTheNextEpoch`, which fails without the fix.
