# One cost per source

## Problem

The reader had eight ranks, five cases of hedge delay, four wait limits and two tests for congestion, in 35 constants. All
rested on the gateway's own history of each store, which is nearly empty with 1,500 stores. A hedge's delay followed the cached reads,
so a cold read among them was decoded in vain, at 3.5 disk reads each.

## Design

Each source has one cost: the latency that a read accepts in order to avoid it. Three decisions follow from it.

| decision | rule |
|---|---|
| order | cheapest first |
| limit | a call may take as long as the next source costs. A store that predicts more refuses, states its prediction, and returns to the plan at that cost |
| hedge | the next source is called after the 95th percentile plus twice its cost, and may take half of the time that has passed |

So a second replica is asked after 10 ms, but accepts only if it has the needle in memory or on flash. A hard disk refuses, and is
asked again at 36 ms. A decode waits for 110 ms.

Any call that a working holder makes optional is paid from one budget, in which a degraded read counts four times and a clip by its
size. That replaces both tests for congestion and the overload flag. Only a fault is free: a failed transport, the detector's status,
a stalled disk, or silence for 500 ms plus four times the hedge delay.

Stores count the reads of each range and mark hot needles in their replies. The gateway's own popularity filter is gone.

## Collapses of the journal, now tests in `gateway/reader`

| entry | test |
|---|---|
| [stall-collapse](stall-collapse.md), [hard-disk-reads](hard-disk-reads.md) | `TestLoadMovesOnlyABudgetOfReadsToDegradedPaths`, `TestSustainedLoadIsNotTakenForAStall` |
| [read-steering](read-steering.md) | `TestPausedHolderDelaysNoReadMuchWithoutHistory`, `TestFaultyHolderIsBypassedBeyondTheBudget` |

## Wrong guesses

- A holder whose queue exceeded every limit left the plan, and so made decoding free, exactly when all disks were overloaded. An existing
  test caught it. Such a refusal now keeps the degraded paths optional.
- That made a hung disk look overloaded, and would have limited its failover to the budget. The store tells the two apart: an overloaded disk
  still completes requests.
- Any error reply marked its node as failed. With twelve disks per node, one bad disk would have sent the reads of the other eleven to decoders.

## The late hedge

The first call later moved to the read's goroutine, and returned when the hedge was due. The wait that followed skipped all due hedges, since it took them for denied, and lasted 50 ms.
The tests had switched that path off. With one of eight nodes paused for half of the time, the read p99 was 68 ms with replicas, and 120 ms with stripes.

The wait now skips only the hedges that were due at the last check. A decode follows after 1.5 times the percentile: it may take half of the elapsed time, so hard disks refuse it,
and it is repeated after twice their prediction. The p99s became 17.6 and 17.7 ms with replicas, and 28.5 and 23.1 ms with stripes (all nodes on one core). At first the repeat was charged again,
which emptied the budget within 32 reads of a paused hard disk.

[one-connection-per-pair](../transport/one-connection-per-pair.md) gave the calls after a stall a budget too.

## Reads that waited 4 s for a failover token

A review measured the slowest of 200 simultaneous reads, and of 3,000 at 1 ms intervals, in virtual time. All went to one volume. Each cell gives a warm and a fresh gateway, in seconds.

| fault | no budget | first budget | now |
|---|---|---|---|
| both replicas paused | 1.2 | 2.3, 4.8 | 0.7, 1.4 |
| holder and decoder paused | 1.2 | 5.1, 5.2 | 1.4, 1.4 |
| holder paused, degraded paths take 600 ms | 1.2 | 4.6, 4.6 | 1.8, 1.8 |
| a replica paused, the needle deleted | 0.05 | 0.05, 4.0 | 0.05, 0.6 |

Reads that each needed a second token held all of them, and a tombstone or a slow answer returned none. Three tokens are now reserved for later failovers, and a node that is silent during a whole failover needs no more.
With random latencies of 3 s on average from all sources, a read makes 1.15 calls, as before. Bypassing only after a prompt answer left the third row at 4.6 s.
Bypassing after any answer, without the condition of silence, made 1.5 to 1.6 calls.
