# A paused gateway refused expiring objects until the link returned

Status: fixed

**Found by** a model testing the directory, in 2 of 18 pauses during a cut.

**Cause.** A heartbeat's response that arrived during the pause was dated by its arrival. The time on which the sites had last agreed was then behind by the pause, which looked like a step. A suspension had the same effect.

**Fix.** The times in a response that arrives after its timeout are discarded. The comparison with the agreed time allows for the machine's suspension.

**Tests.** `TestLateHeartbeatResponseHasNoTimes`, `TestSuspensionIsNoClockStep`.

**Cost.** None.
