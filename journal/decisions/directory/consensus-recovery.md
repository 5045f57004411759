# A restarted directory member may have lost its log

## Problem

Raft assumes that a member remembers what it acknowledged. A disk restored from a backup breaks that, and the member
cannot tell. With five members, an entry commits on the leader, A and B. A is rolled back and elects one of the two
that never had it, and an acknowledged tombstone is gone.

## Options

| option | result |
|---|---|
| trust the disk | The simulation loses a committed entry within the first 60 random schedules (`TestCheckerFailsWithoutFloor`). |
| a floor: wait for reports from three of the other four, adopt their term, support no older log | Protects every entry that had committed before the reports, but not a quorum that is still forming (below). |
| also require a report from the current leader, as Viewstamped Replication does | Not built. A restart of all five has no leader, and a candidate that holds the forgotten vote is still missed. |
| let acknowledgements expire | Not built. Safety would depend on clocks, and each restart would wait for the expiry. |
| rejoin under a new ID at every start | Not built. It needs a quorum, so a restart of all five could not recover. |
| the floor plus stamps (crash vectors) | Chosen. |

The floor alone was the starting design, and it has a hole. The leader holds A's acknowledgement of an entry. A
forgets the entry and hears from B, C and D, none of which has it yet. Then B acknowledges, the leader counts three,
and A, C and D elect a leader without the entry. `TestStampsProtectFormingQuorum` scripts this, and loses the entry
when stamps are stripped from the envelopes. With stamps, B's acknowledgement tells the leader that A has restarted,
and the leader discards A's progress before it reads on. The same step resets the progress that would otherwise make
Raft panic with "tocommit out of range". Stamps cost one synced write on each member per restart.

## Details that reading Raft's source changed

- Raft has no call that resets one member's progress. Removing and adding the member locally does it, but the removal
  runs the commit check with a smaller quorum (two of three in a group of four). A phantom voter is added first.
- Its election timeout comes from `crypto/rand`, so a seed would not replay. Followers are never ticked: the core keeps
  its own timer and calls `ForgetLeader` and `Campaign`. That also lets a new group campaign at once.
- A leader may use a membership that its followers only have in their logs. Reports therefore carry pending
  memberships, and the count of reports must suffice in each of them.

## Rejected refinement

Passing one's own floor on in reports would cover a second rollback before the first member has caught up. But a floor
can be an uncommitted entry whose only holder has died, and a floor that members pass to each other never falls, so no
leader is elected again. Reports describe only the log, and a member that sees no leader for 3 s lowers its floor to
what the three oldest reports require (`TestFloorOfDeadMemberDoesNotBlockElection`).

## Simulation

Each schedule has 150 ticks of crashes (also between two writes), pauses, dropping, stalling and one-way links,
duplicates, rollbacks, wipes, clones, moves and membership changes, and must then converge.

- A schedule took 60 ms of CPU at first and 7 ms after the collector was made to run less often and the packet
  queue was reused. The two changes were not timed separately.
- The first 2,000 schedules passed. A longer run found five that did not converge in about 30,000, and no safety
  violation. All five were groups of three in which one member was wiped while another was still below its floor or
  had to recover again. That member needs both others, and it cannot tell the wiped member's uncommitted entry from
  a committed one, so stopping is right. The case was excluded at first, and is now checked for safety only
  ([review](../../reviews/assumption-audit.md)). Groups of five do not have the problem with one lost disk.
- After that, 100,000 schedules (seeds 10,000 onwards) passed, with 3.7 million commands, 3.2 million reads, 202,000
  snapshots and 390,000 damaged disks.

## Election times

300 simulated groups of five, in ticks of 100 ms:

| time allowed for a vote | new group: median, maximum | failover: median, p99, maximum |
|---|---|---|
| 10 ticks | 3, 14 | 12, 23, 27 |
| 5 ticks (chosen) | 3, 9 | 12, 18, 22 |

The tail is split votes. In `haystore dev` on a 32-core VM with a load average above 100, a new leader was
established 0.99 to 1.23 s after SIGKILL or SIGSTOP (7 runs) and 0.04 s after SIGTERM (3 runs).
