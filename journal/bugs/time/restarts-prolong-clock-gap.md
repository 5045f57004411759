# Erasure stayed late for good if the directory members restarted more often than every 72 hours

Status: fixed

**Found by** a model reading the fix of [the elapsed time](wrong-clocks-destroy-unexpired.md). After an outage of both directories, erasure was then late by the outage's length.

**Cause.** Each member counted the 72 hours from its own start.

**Fix.** A member saves when it first saw the gap, and its length. The count continues after a restart, unless the length differs by over a minute.

**Test.** `TestGapIsAcceptedAcrossRestartsButCoversNoOtherGap`, with simulated time; no real cluster was run for 72 hours. `TestElapsedTimeOmitsAGapUntilItIsConfirmedOrAccepted` counted from the last restart, and counts from the gap's start.

**Cost.** One further file on each member, written when a gap begins or ends.
