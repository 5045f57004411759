# A step of the clocks erased unexpired objects, or gave 404 for them

Status: fixed

**Found by** models testing the directory and the documented exceptions. A step of all nodes by two hours for 12 s erased 5 of 5 objects with a TTL of an hour. So did
a step in each site at different times. A gateway that had restarted during a cut answered 404 after a step in its own site.

**Cause.** The site's time was the median of the wall clocks, whatever it had been a second earlier. Each site voted by its own time alone, and a vote is final.

**First fix.** Each member keeps the site's time in a `SteadyClock`, which follows the median only while that advances like the monotonic clock. Followers copy it from the leader, and a
restarted member from any other, so neither an election nor a rolling restart accepts a step. Gateways get that time, so a restarted one has it too. A vote needs the
median and both sites' times to have passed the expiry, which makes a wrong vote of an earlier build harmless.

A step is accepted if the other site has never agreed with the previous time, and it or more machines agree with the new one. That is a site whose clocks NTP corrects after a start.
Accepting every step that the other site agrees with was rejected: a restart of one directory under wrong clocks would have carried the other along.

A start of all ten members with wrong clocks still erased objects and trash. So each member also saves an `ElapsedClock`, which omits the time in which no member of
either site ran, and erasure waits for it. It accepts the gap after 72 hours, because an honest outage would otherwise delay every later erasure.

That left early 404s after such a start, and erasure after 72 hours. A leader without its file took the wrong clocks at once.

**Fix.** Only the [elapsed time in Raft](../../decisions/directory/elapsed-time.md) gives 404 or erases, and only `admin confirm-time` closes a long gap.

**Tests.** `TestStepOfAllClocksEndsNoExpiryAndNoTrash`, `TestClusterThatStartsWithAllClocksAheadErasesNothing`, `TestClusterThatStartsWithAllClocksAheadHidesNoObject`, `TestOneTimeFileOfVersion3SufficesAndNoMemberTakesTheWallClocks`.

**Cost.** After an outage of both sites, objects that have expired within it get 503 until an operator confirms the time.
