# A step of the clocks erased unexpired objects, or gave 404 for them

Status: narrowed

**Found by** models testing the directory and the documented exceptions. A step of all nodes by two hours for 12 s erased 5 of 5 objects with a TTL of an hour. So did
a step in each site at different times. A gateway that had restarted during a cut answered 404 after a step in its own site.

**Cause.** The site's time was the median of the wall clocks, whatever it had been a second earlier. Each site voted by its own time alone, and a vote is final.

**Fix.** Each member keeps the site's time in a `SteadyClock`, which follows the median only while that advances like the monotonic clock. Followers copy it from the leader, and a
restarted member from any other, so neither an election nor a rolling restart accepts a step. Gateways get that time, so a restarted one has it too. A vote needs the
median and both sites' times to have passed the expiry, which makes a wrong vote of an earlier build harmless.

A step is accepted if the other site has never agreed with the previous time, and it or more machines agree with the new one. That is a site whose clocks NTP corrects after a start.
Accepting every step that the other site agrees with was rejected: a restart of one directory under wrong clocks would have carried the other along.

A start of all ten members with wrong clocks still erased objects and trash. So each member also saves an `ElapsedClock`, which omits the time in which no member of
either site ran, and erasure waits for it. It accepts the gap after 72 hours, because an honest outage would otherwise delay every later erasure.

**What remains.** Two executions look the same to every process: all members stop, and (A) they start two hours later, or (B) they start at once, and most clocks are two hours ahead.
A must expire objects, and B must not. So gateways answer 404 early in B, and also if that happens in one site while the other is dark. The objects
return once the clocks are corrected, unless both sites stay wrong for 72 hours. A 503 in place of those 404s was rejected: expired objects would get it after every honest outage.

**Tests.** `TestStepOfAllClocksEndsNoExpiryAndNoTrash`, `TestSiteTimeIgnoresAStepUnlessItCorrectsAnUnconfirmedStart`, `TestClusterThatStartsWithAllClocksAheadErasesNothing`, `TestElapsedTimeOmitsAGapUntilItIsConfirmedOrAccepted`. Expected to fail: `TestClusterThatStartsWithAllClocksAheadHidesNoObject`.

**Cost.** After a real correction of both sites' clocks by a step, expiring objects get 503 until an operator restarts each site's five members together. No site votes while the other is dark. For 72 hours after an outage of both directories, erasure is late by its length. The calls `GetSteadyTime` and `GetElapsedTime`, and a synced file of 39 bytes every 10 s on each member.
