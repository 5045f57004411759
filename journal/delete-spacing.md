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
| one-way Raft streams instead of calls | built later, and dropped; see [directory-wake-ups.md](directory-wake-ups.md) |
| 200 ms between small records, once requests overlap | chosen |

A sequential client never overlaps itself, and a record with 64 needles goes at once. Gateways leave 5 ms between calls,
so that a bulk delete's first needles do not occupy all three of their senders.

The mix at 5,000/s gained 17% ([wake-ups.md](wake-ups.md)). The price is latency: an overlapping delete waits up to
200 ms, or twice that behind its gateway's senders, instead of finishing in 26 ms. Between 2 and 63 clients that each
wait for their answers are slower than before.

Two mistakes showed in the next profile, and their fixes have no measurement of their own. The first deletes after each
batch overlapped nothing and were committed alone, so an overlap is now remembered for a second. And a delete that
waited for 300 ms was hedged to every follower, whose refusals took 6% of the members' CPU time.
