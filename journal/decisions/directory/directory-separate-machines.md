# The directory at the design size, with a machine for each member

## Problem

On one shared machine, 10 million volumes gave 4,900 deletes/s and a restart of 206 s ([directory-scale.md](directory-scale.md)).
We could not tell the directory's limits from the machine's. `haystore-scale` became independent processes that share only a start
time. It now runs the real lease client instead of a copy, which had never asked the other site and so hid the worst problem below.

[docs/reference/scaling.md](../../../docs/reference/scaling.md) has the machines and the final figures. A sequence of phases took 5 to 17 minutes on 92
cores, so old and new were not alternated: each pair below is two single runs.

**The wrong guess** was that one call for each delete capped the rate. The first run, with one member down by accident, confirmed
19,900 deletes/s of 20,000 on 3.0 cores. The earlier miss had been the machine's.

## Changes

| problem | change | before | after |
|---|---|---|---|
| A store had no cursor in the other site, so the loss of a directory made 1,500 stores fetch 40 GB over the link | grants carry the other directory's confirmed position | 1,461 of 1,500 leases ended | none; oldest 19 s |
| A wiped member received three snapshots in a row at 20,000 deletes/s, and voted only once the load had ended | the leader keeps the log for 5 minutes after a snapshot, even if the member is silent | no vote in 10 minutes | 390 s |
| A member that was receiving a snapshot let renewals time out, and gave a fifth of the gateways no routes | it refuses them | 1,210 route batches/s of 1,500 | 1,497 |
| During a start without tombstones, stores that already served lost their leases | sessions without cursors take a second semaphore first, so few of them are in the queue for a read slot | 18 and 17 late leases in site a | none; oldest 29 s |
| One call for each delete | above 2,500 calls/s the leader asks gateways to collect for 250 ms; these calls and heartbeats run on the connection's goroutine | 3.0 cores, p50 91 ms | 2.2 cores, p50 182 ms |
| The leader examined 500 volumes a second for new tombstones: 0.35 cores, and a commit for most | 100 a second | 1.5 to 1.9 cores, steady | 1.5 to 1.8, so within the noise |
| A dead member's sessions all moved to its neighbor | each store has its own order of members | 791, 429, 292 | 408, 389, 361, 356 |
| A restarted member kept no sessions | large stores move every 5 to 15 minutes | | only the simulation covers it |
| Members that restart with their site know no volume's latest version, and loaded a block for each subscription | a Pebble block property with the range of versions | not run; a start without tombstones makes the same reads, and took 101 s or more | 14 and 24 s |

The log's limit for a lagging member also rose from 4 to 16 times `log_size`. That is arithmetic: two sites at 25,000 deletes/s
write about 435 MB during a snapshot. We first took it for the whole fix. The second snapshot began within seconds of the first
installation, which pointed to the member's silence instead; we did not measure that silence itself.

## The cursor for the other site

A tombstone in directory B either came from A, or entered B's outbox in the command that gave it its version. Once the outbox is
trimmed past that command, A has it. So B can name a version W up to which A has everything. A member of A fetches W, and puts it
into the grants whose read barrier begins later. B answers only its current peer, because a replaced directory lacks what its successor
confirmed. The lease simulation catches a W that includes unconfirmed tombstones.

| alternative, not built | why not |
|---|---|
| each store keeps a second session in the other site | twice the sessions, and every tombstone crosses the link up to six more times |
| W in the replicated state | a change of the stored format, and a commit every few seconds |
| each store fetches W itself | 3,000 connections over the link instead of 10 |

## Versions after a restart

| option | why |
|---|---|
| a replicated list of recently changed volumes | a new key range that needs trimming, and gaps when an older build has applied commands |
| replay the retained Raft log | entries do not carry their versions, and rejected ones break any count |
| **a block property** | chosen: 40 lines, and a table without it is simply read |

## What remains

- A start without saved tombstones takes 100 to 210 s. The members used 1.3 to 2.4 cores each, and each simulating machine received
  100 to 180 MB/s through a user-space tunnel. We did not separate the two limits.
- The first restart took 46 s because the simulation built 10 million volume records per machine on the clock, which timed out its
  own calls. That is now done beforehand. Its client handshakes still share 16 cores, so the failed heartbeats of the first 10 s are
  partly its own.
- Over ten minutes at 20,000 deletes/s, compaction grew to 0.7 cores on each member and the state from 9.6 to 11 GB. Hours were not run.
- Deletes entered one site only, and no job ran.
