# Stuck members took a cursor beyond their failed command for a rollback

Status: fixed

**Found by** a model testing the core. With three stuck members and a cut, the site lost all reads in 2 of 11 runs.

**Cause.** A store had a cursor from a member that had applied the command. A stuck member lacked that version, and refused every store from then on.

**Fix.** It asks the others with `CheckMark`. The mark is no evidence if a live member has exactly that version, and a majority is stuck with nothing more applied than this member.
Each of those must have passed a Raft read barrier since its start, so that none can have lost an acknowledged command.

A member that is stuck since its start cannot be told from one with an old disk, and neither can any stuck member while none with the version answers. It then refuses, as after any isolated restart, until an operator vouches for the disks.
`confirm-disks` at first did not end that: it reached one member, which refused it because of the finding. It now goes to each member of a stuck majority, withdraws what that has found while stuck, and makes it accept later versions.

A stuck member also grants nothing while it reaches a tombstone in the other site's outbox that it lacks. Stores then use the other site's directory.

**Tests.** `TestStuckMajorityGrantsALeaseForACursorBeyondTheFailedCommand`, `TestRestartedStuckMajorityGrantsNoLease`, `TestConfirmationWithdrawsTheFindingOfAStuckMajority`, `TestDiskConfirmationReachesEachMemberOfAStuckMajority`.
On real processes, with the stuck members paused for 35 s before the cut so that the stores got such a cursor, 18 of 54 reads failed without `CheckMark` and none of 60 with it (one run each).

**Cost.** One new call, which only stuck members make. An older build lacks it, and does not count. `confirm-disks` waits up to 2 s for silent members. After a wrong confirmation, stuck members no longer notice an old disk by a later version.
