# Spacing out delete commits

## Problem

At only 50 deletes/s, the ten directory members took 0.5 to 0.6 cores, a fifth of a 2 x 4 cluster's CPU time. A Raft
commit cost about 9 ms and 180 context switches in all, and each delete made one in each site. Merging concurrent
requests does not help at that rate.

## Options

| option | result |
|---|---|
| commit after 20 ms without a request | too short to merge anything at this rate |
| a fixed interval | would slow a client that deletes one object at a time to 5 per second |
| one-way Raft streams instead of calls | built later, and dropped; see [directory-wake-ups.md](../directory/directory-wake-ups.md) |
| 200 ms between small records, once requests overlap | chosen |

A sequential client never overlaps itself, and a record with 64 needles goes at once. Gateways leave 5 ms between calls,
so that a bulk delete's first needles do not occupy all three of their senders.

The mix at 5,000/s gained 17% ([wake-ups.md](../system/wake-ups.md)). The price is latency: an overlapping delete waits up to
200 ms, or twice that behind its gateway's senders, instead of finishing in 26 ms. Between 2 and 63 clients that each
wait for their answers are slower than before.

Two mistakes showed in the next profile, and their fixes have no measurement of their own. The first deletes after each
batch overlapped nothing and were committed alone, so an overlap is now remembered for a second. And a delete that
waited for 300 ms was hedged to every follower, whose refusals took 6% of the members' CPU time.

## Replaced by one group commit

That price was too high: two clients were each slower than one. The rules above, and the leader's busy signal to the gateways, are
gone. A gateway starts a call at most every 5 ms, and the leader a record at most every 5 ms.

`BenchmarkDeleteLatency` at a round trip of 60 ms, median in ms. These are single runs on a shared 32-core machine.

| design | load average | 1 client | 2 | 16 | 256 |
|---|---|---|---|---|---|
| 200 ms between small records | 106 | 78 | 200 | 199 | 279 |
| group commit, one call in flight per gateway | 128 | 79 | 82 | 84 | 180 |
| group commit, overlapping calls (chosen) | 135 | 77 | 74 | 83 | 84 |
| the same | about 35 | 71 | 71 | 73 | 84 |

One call in flight was the plan. It looks good while the clients move in step, but a delete that misses a call waits for
that call's whole round trip. With 256 clients the benchmark also reconnects, because its client keeps 16 idle connections.

The CPU time that the spacing saved is spent again, and has not been measured since. Neither has the rate at the design size: one attempt with
2 x 1,500 simulated nodes ran at a load average of 90 to 185, where even heartbeats timed out, and confirmed 1,535 of 20,000 deletes/s.
A [later run](../directory/control-call-cost.md) showed that this design did collapse at that rate, and added pacing.
