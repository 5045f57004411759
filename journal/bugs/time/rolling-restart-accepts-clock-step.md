# After a rolling restart of its members, a site accepted a step of the clocks

Status: fixed

**Found by** a model testing the storage core. All nodes' clocks stepped two hours ahead, site a's members restarted at once, and site b's one at a time. Every gateway answered 404 for an object with an hour to live.

**Cause.** A restarted member inherited [the site's time](wrong-clocks-destroy-unexpired.md), but not that the other site had confirmed it. As leader, it took the step for the correction of a wrong start.

**Fix.** A member treats its first inherited time as confirmed, unless another member answers the new call `GetTimeConfirmation` with false.

**Tests.** `TestRollingRestartOfMembersAcceptsNoClockStep`. `TestWrongStartIsCorrectedAfterARollingRestartOfMembers` covers the answer false.

**Cost.** One call at a member's start. Earlier builds do not answer it, so a site that is upgraded while its time is over a minute wrong accepts the correction only after a restart of all five members.
