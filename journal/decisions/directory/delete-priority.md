# Why did a mass delete of batch priority delay other deletes by seconds?

## Problem

Priority ended at the gateway: both kinds shared its calls, and the leader had one queue of up to 3 s. The goal is a p99 of 100 ms for ordinary deletes.

## Decision

Each priority has its own calls and pacing at the gateway, and its own queue and commit loop at the leader. Raft interleaves the two loops.

| option | result |
|---|---|
| strict priority in one loop | At thousands of ordinary deletes a second, one always waits when a commit ends, so batch traffic would starve. Not built. |
| two loops (chosen) | An ordinary record waits for at most one other at its own leader. |
| at most 8,192 unconfirmed needles of batch traffic (chosen) | The outbox stays one queue, because the feed needs its order. This bounds what is ahead in it. |
| a pause after each record of batch traffic, as long as its commit (chosen) | It needs no estimate of the round trip, unlike a window that follows the delay. It has no measurement of its own. |
| a quarter of the limiter's burst reserved (chosen) | Otherwise a mass delete at `deletes_per_second` gets ordinary deletes refused. |

## Measured

32 clients delete 150,000 objects in batches of 1,000, beside the mix at 1,000 requests/s, on 2 x 8 nodes with a link of 20 ms. The nodes have six cores. Ten members,
the link and the generators share two. The mix has about 16 deletes a second, so the p99 is the slowest of 50 to 150. The builds alternate, and the host took 1 to 10% of the CPU time.

| build | p99 of ordinary deletes in each run, ms | deletes/s of the mass delete |
|---|---|---|
| before | 2,851, 2,155, 2,081, 1,787, 1,852, 1,822 | 18,500 to 26,700 |
| two queues, without the pause | 881, 780, 972, 877, 930, 660 | 20,900 to 36,100 |
| the same, for a mass delete without batch priority | 1,902, 2,108, 1,946 | 25,400 to 35,600 |

I expected the two queues to suffice. They did not, probably because the members still took 30 µs for each needle ahead. With [the backlog](delete-backlog.md) and the pause, a quiet run had 305 ms at 52,000 deletes/s,
against 658 ms at 33,900 without them. Two runs in which the host took 27 and 34% had 753 and 1,659 ms.

The goal is thus missed. On three busy cores, with 2 x 4 nodes and half the mix, a pause of three times the commit gained nothing: 134, 172, 176, 195 and 955 ms, against 46, 147, 181, 275 and 918.
In each of those runs the mix's image uploads were slower than its deletes, so what remains is probably a wait for the CPU, and no queue of deletes. With 2 x 2 nodes and no other load, the slowest delete took 82 ms (one run).
