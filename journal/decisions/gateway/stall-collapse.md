# Why a brief stall became seconds of overload

## Problem

At 70% of the peak, some runs of `BenchmarkStoreFault` refused hundreds of reads with "too many reads are
waiting for the source". The suspects were the record cache's first touch of memory, the CPU cost of the fault build, CPU
shedding, and late upload hedges.

All figures are from 8-core virtual machines with 2 x 8 nodes on 4 cores.

## Cause

A trace of every request beside `/proc/stat` showed that the fault did not matter. The nodes' cores went from 50% busy to
100% within half a second and stayed there for 5 to 17 s at the same offered rate, once 7.5 s after the fault and once before
it. The triggers were bursts of about 100 ms: several large clips at once, or a compaction. CPU profiles of all nodes, in
2 s pieces, showed what kept the cores busy:

| share of node CPU | before | during |
|---|---|---|
| calling holders (`ReadNeedle`) | 13% | 10% |
| calling the other site (`ReadFromSite`) | not in the profile | 13% |
| TLS handshakes | not in the profile | 22% |

1. **Reads.** A holder that owed an answer for 20 ms counted as impaired. During a burst both replicas did, so new reads
   went straight to the other site, outside the hedge budget. Such a read costs encryption, a second gateway and often a
   handshake. The limit for "slow" follows the winners' latency, but too slowly for a step.
2. **Connections.** A call that found no idle connection waited for its turn to dial, and freed connections went to
   newer calls. So each waiter paid for a handshake, in series.

## Changes

- Two replicas that are late together are taken to be busy, until they have made no progress for 500 ms. So is a sole
  holder while three holders, and a quarter of those in use, are slow. Busy holders keep their reads, and are hedged only
  to each other.
- A freed connection goes to the oldest waiting call. After a dial, the next one waits for the handshake's duration times
  the number of connections in use, so dials become rare when the CPU is short.

`BenchmarkContendedCPU` pauses every node for 300 ms of each 2 s, which provokes the collapse at will. Failed requests in
alternating runs, two on each of three machines:

| | at 70% of the peak | at 98% |
|---|---|---|
| before (`d7afb52`) | 0, 0, 2, 0, 66, 305 | 348, 3,840, 218, 0, 3,603, 3,324 |
| connections only | 12, 0, 1, 0, 16, 41 | 67, 92, 2, 349, 0, 1,953 |
| reads only | none | 0, 0, 0, 0, 0, 357 |
| both (`c7da10e`) | none | none |

The price: if both replicas of a needle stop at once, or three holders of stripes, their reads wait 500 ms instead of 20.

The first version also cleared a busy holder's impaired rating. A read then asked the healthy replica with a 5 ms limit,
was refused, and went to the slow one, where the hedge delay follows that replica's own latency. With a slow network, reads
took 400 ms in five runs of nine. Now only the order changes.

## Wrong guesses

| guess | test | result |
|---|---|---|
| first touch of guest memory | the page cache filled beforehand | the collapse remained |
| the fault build | profile | its undo records for power loss cost 11% of the CPU, so benchmarks now use a build without them; the released binary collapsed too |
| fresh buffers for large clips cause the bursts | buffers of 1 MiB or more borrowed from larger classes, ten runs each | no difference in upload p99 |
| CPU shedding | the errors in the logs | nearly all were the reader's queue limit |

## What remains

The bursts themselves. Without any fault, the upload p99 of two consecutive runs differed by a factor of 0.2 to 1.5. The
benchmark used to compare 21 s of a fault with 5 healthy seconds, which miss most bursts; both windows are now equally long.
When the host takes 30% of the cores for seconds, 70% of the peak is overload, and requests are refused.
