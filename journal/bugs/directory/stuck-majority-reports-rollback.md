# Stuck members took a cursor beyond their failed command for a rollback

Status: narrowed

**Found by** a model testing the core. With three stuck members and a cut, the site lost all reads in 2 of 11 runs.

**Cause.** A store had a cursor from a member that had applied the command. A stuck member lacked that version, and refused every store from then on.

**Fix.** It asks the others with `CheckMark`. The mark is no evidence if a live member has exactly that version, and a majority is stuck with nothing more applied than this member.
Each of those must have passed a Raft read barrier since its start, so that none can have lost an acknowledged command.

**What remains.** A member that is stuck since its start cannot be told from one with an old disk. So the mark still ends the leases if the majority needs such a member, or if no member with the version answers in 5 s.
Such a member also grants nothing while it reaches a tombstone in the other site's outbox that it lacks. Stores then need the other site's directory.

**Tests.** `TestStuckMajorityGrantsALeaseForACursorBeyondTheFailedCommand`. `TestRestartedStuckMajorityGrantsNoLease` asserts what remains.
On real processes, with the stuck members paused for 35 s before the cut so that the stores got such a cursor, 18 of 54 reads failed without the fix and none of 60 with it (one run each).

**Cost.** One new call, which only stuck members make. An older build lacks it, and does not count.

What remains gives only a retryable error. It is a [documented limit](../../../docs/use/guarantees.md#limits-of-availability), and the refusal is right until an operator vouches for the disks.
`confirm-disks` does not end it yet: the statement would have to reach every stuck member, and withdraw a finding that is already stored. `TestRestartedStuckMajorityGrantsALeaseAfterAConfirmation` is expected to fail for that.
