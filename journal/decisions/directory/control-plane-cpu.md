# The CPU time of the control plane

## Problem

At `17b1e97`, a small cluster served 0.57 times the requests per CPU second of `973e8bc`. In idle 2 x 12 clusters side by side, a node used 9.7 ms a second against 3.7, and a member 19 against 9.6.
2 x 500 local nodes failed most uploads. A context switch cost about 65 µs, and a timer or message causes several, so wake-ups count more than the work in them.

Unless a run is called quiet, it shared a 32-core VM with a load average of 50 to 150, and is a single run.

## Calls

| multiplexer | both ends of a call |
|---|---|
| HTTP/2 of `net/http` | 112 to 266 µs |
| yamux, [measured before](../transport/multiplexing.md) without TLS or CBOR | 63 to 94 µs |
| **a call ID on each segment of a frame** | 27 µs |
| none: a pooled read of 4 KB | 23 µs |

A library was preferred, but those measured give each call a stream with its own flow control, and a call is only one frame each way. The pooled connections for
frequent calls were a patch for HTTP/2's cost, and are gone. Raft messages get no reply.

## Periodic work

| process | activity | rate before | now |
|---|---|---|---|
| gateway | probes of the other site, for 40 s after a write | 20/s | 5/s during a write and 1/s after it; 20/s while unanswered |
| gateway | relay connections, their probes, and upkeep of volumes | always | only with open volumes |
| any | check for failed directory calls | 4/s | on a failure |
| any | calls to followers while a leader is slow | 27/s per call | at most 10/s |
| leader | members' builds | 10/s | 1/s once the newest version is committed |
| node | heartbeat; readiness; check for a pause; GC tuning; probe of the other site | 1, 2, 5, 1 and 0.5/s | unchanged |
| node | members, certificates, free space; lease | every 5 s; every 8 s | unchanged |
| member | Raft heartbeat; report to each member; each site's time | 5, 1 and 1/s | unchanged, but the first two get no reply from the transport |
| leader | detector; sync probe; probe of each store | 4, 3 and 0.3/s | unchanged |

The unchanged rates set detection times. `dev` now also gives its processes the timer slack of the systemd unit.

## The mix in a small cluster

CPU time in ms a second, and context switches per process, at 2,000 requests/s. The times vary with the machine's load far more than the switches.

| | ten members | switches | eight nodes | switches |
|---|---|---|---|---|
| `973e8bc`, two runs | 213, 225 | 322 | 859, 1,243 | 1,340 |
| `17b1e97` | 843 | 1,663 | 2,077 | 2,650 |
| call IDs, one-way Raft and timer slack (not separated) | 649 | 1,079 | 1,491 | 1,672 |
| and appends at once only to a quorum | 487 | 839 | 1,078 | 1,585 |

A quiet run at 3,000 requests/s isolates the deletes, of which the mix has 50 a second:

| | members | without deletes | nodes | without deletes |
|---|---|---|---|---|
| `973e8bc` | 196 | 58 | 1,314 | 1,238 |
| now | 513 | 73 | 1,471 | 1,486 |
| now, without encryption in a site | 593 | 81 | 1,588 | 1,582 |

The last row shows the noise. A lone delete costs 9 ms: two rounds and two syncs on three members in each site. `973e8bc` merged the deletes of 200 ms, which a median of
RTT + 20 ms forbids. By arithmetic, commits 20 ms apart would merge only a quarter of them. **The two targets conflict in a small cluster, and latency won.**
The quiet comparison ended at 0.62 times `973e8bc` with each build's defaults, and 0.66 to 0.68 with equal encryption.

| checksum, GB/s | in cache | from memory | |
|---|---|---|---|
| `hash/crc32` | 23 | 5.1 | kept |
| `klauspost/crc32` 1.3.0 | 24 | 4.0 | its AVX-512 CRC32C is disabled in the source |
| `hash/crc32` after touching each cache line | 19 | 7.3 | about 2% of a node's time, within the noise; dropped |

## 2 x 500 nodes on one machine

Quiet runs at 2,000 requests/s. Each row has several changes.

| | nodes before the load | failed |
|---|---|---|
| call IDs and one probe per poll; 5% clips, full rate at once | 9.5 cores | 59% |
| priority for the directories, one thread per process, fewer probes; 1% clips, rate in steps | 5.9 cores | 31% |
| a budget for hedges that need a handshake; no relays for idle gateways | 1.9 cores | 0 |

**The wrong guess** was descriptors: no link process came near its limit. Counting calls by method at 2 x 60 showed feedback instead. Once the CPU was
saturated, a leader got the same share as each of the nodes, so heartbeats and deletes timed out. Readiness went from 2 to 30 calls a second. Each read was sent
to three nodes, mostly over new connections, and the hedge budget of 256 lasts for minutes at two reads a second. Handshakes were 28% of the machine in the second row.
A key exchange without ML-KEM would make them cheaper, but was not tried, because it gives up a protection.

## Two faults of the benchmarks

- **256 deleters took 92 to 115 ms.** The benchmark's client synced its history file before each delete and kept 16 connections. On a busy machine, 256 connections took the median from 99 to 77 ms, and
  the public client to 64. On a quiet one it is 34 ms. Spacing calls and commits by 2 ms instead of 5 gave 31 ms, for up to 2.5 times the commits, and was dropped.
- **The idle leader of the simulated fleet was not idle.** The model put shards of a volume in one rack, so the planner kept starting jobs that the simulated nodes refuse. With that fixed and
  the new transport, a leader takes 0.7 cores idle and 1.8 at 2,000 deletes/s, on one machine. It still logs some failed removals there, because [those nodes cannot inspect a shard](../../reviews/unexplained-failures.md#earlier-runs).

## Single operations before these changes

Server CPU in µs at `58744a7`, quiet, without encryption in a site, against SeaweedFS 4.18:

| | read of 4 KB | 150 KB | 4 MB | through a non-holder | upload |
|---|---|---|---|---|---|
| haystore | 34 | 74 | 880 | 202 | 964 |
| SeaweedFS | 113 | 279 | 1,987 | 549 | 2,224 |
| nginx | 23 | 49 | 712 | | |
