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

**What remains.** Two executions look the same to every process: all members stop, and (A) they start two hours later, or (B) they start at once, and most clocks are two hours ahead.
A must expire objects, and B must not. So objects expire early if all ten members start anew while most clocks of both sites are ahead. If that happens in one site while the other is dark, its restarted
gateways answer 404 early, but nothing is removed.

**Tests.** `TestStepOfAllClocksEndsNoExpiryAndNoTrash`, `TestSiteTimeIgnoresAStepUnlessItCorrectsAnUnconfirmedStart`. Expected to fail: `TestClusterThatStartsWithAllClocksAheadHidesNoObject`.

**Cost.** After a real correction of both sites' clocks by a step, expiring objects get 503 until an operator restarts each site's five members together. No site votes while the other is dark. One new call, `GetSteadyTime`.
