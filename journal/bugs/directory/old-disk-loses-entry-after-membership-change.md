# One member's old disk could lose a committed entry just after a change of the voters

Status: fixed

**Found by** the simulation of `internal/consensus`, in 1 of 20,000 schedules with leader leases. It needs no lease, and the release of cluster version 5 has it. 60,000 schedules without leases did not show it.

**How it showed.** Three of five voters commit the promotion of a sixth. One of them restarts from an old disk, and elects a leader together with the members that lack the entry.
Commands that committed with the promotion are lost too.

**Cause.** A restarted member took its floor from enough reports for the newest applied membership and the later ones. But the entries up to that change have committed in the previous one.
Three reports of six voters need not include a holder, and neither do two of four.

**Fix.** The floor also covers the entry that a reporter has applied with the newest membership (`TestFloorProtectsMembershipChange`).
A leader holds commands back until it has applied a change, so none follows that entry under the previous quorum (`TestNoCommandCommitsWithQuorumOfPreviousMembership`).
Each test loses an entry without its part. 240,000 schedules without leases and 40,000 with them then passed.

| alternative | why it was rejected |
|---|---|
| One more report if the number of voters is even. | Built first. Several of 60,000 schedules never elected a leader: the extra report was that of a learner with the longest log, or of a removed member. |

**What remains, by argument.** A new leader can commit its empty first entry under the previous quorum. Its loss makes a member diverge and rejoin, and loses no command. A leader of cluster version 5 does not hold commands back.
