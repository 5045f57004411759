# The scaling curve and P4 on separate machines

## Problem

The first curve mixed builds and queue limits: 164, 149, 147 and 138 requests/s per one-core node at 2 x 8, 32, 100 and 500. No run had
offered the design's 250 requests/s per node. The check of P4 on 1,000 machines was void, because its window began before the cut was complete.

## Choices

| question | options | chosen |
|---|---|---|
| P4 at 1,000 nodes | 1,000 machines again; several nodes on each of fewer machines | five nodes on each of 200. The budget allowed one run on 1,000 machines, and it was spent. The probes, leases and allocations depend on the node count, and a partition of 200 machines takes 2 s instead of 15 |
| cores per node | one carried 160 requests/s with its generator | two, which carry 380 to 430 |
| the recorders' place | inside the sites, a cut separates them from half of the gateways | a third site, which reaches both |
| the window of a cut | | from the end of the partition step to the start of the heal, less 150 ms at each end. A write that began earlier counts only from the window's start, so an independent recount also timed whole writes, from 5 s before it |

[past-scaling-runs.md](past-scaling-runs.md) has the figures.

## What the runs found

- **A rehearsal with 2 x 512 nodes on 64 machines** broke no promise, but its first 15 s showed the
  [burst of allocations](../decisions/directory/allocation-storm.md). At 2 x 1,500 that kept both directories down. With the fix, 2 x 500 nodes started cold without it.
  Sixteen nodes on two cores also starved each other: read p99 was 0.9 to 2.8 s in the phases with uploads.
- **The dark site exceeded two-core machines.** A rehearsal at 2 x 8 had carried it without a failure, at a read p99 of 523 ms, so we kept the
  load. The three measured sizes then shed 2 to 6% of the reads. The same load on four cores, run to test that explanation, broke no promise.
  Its generators still had 153 timeouts. Their examples were slow bodies from two machines, whose logs show no error; the cause is not established.
- **Late refusals** need no detector fault: at 2 x 8 the three uploads began 3 s after the gateway had declared the link down, and waited with
  the reads. Shedding starts after a second of queueing, and a request that is already queued is not refused earlier. We left that alone.

## The run with generators on their own machines

[cluster-size-runs](cluster-size-runs.md#2-x-500-nodes-on-separate-machines) has its figures.

- A machine's tunnel is one thread, and carried 300 to 370 MB/s. In the rehearsal one generator for eight four-core servers was probably the limit, which would make any size look
  linear. The run therefore had two-core servers, and a generator for every five.
- The rehearsal's only violations were the checker's: it expected a stricter sandbox for `video/mp4` with parameters than the manual states.
- The first 2,400 uploads through 1,000 cold gateways took about 30 s, so the warm-up never ran. The cause is not established. The three closed loops after it served 11,244, 17,807 and
  20,738 requests a second. We repeated the series with its warm-up, and the manual has that one.
- No rate met the limits on p99, so the faults ran at the highest rate before the tail rose steeply.
- Two minutes after the start, a node still made 26 handshakes for 477 pooled calls, the link's included. That does not show the target of 1%.

## Why goodput falls with the size

The run on 200 machines gave 69% of the goodput of 2 x 8 other machines. To remove the differences between machines, we ran small clusters and a large one on the same machines in turn, and read every node's counters.
[cluster-size-runs](cluster-size-runs.md#goodput-by-cluster-size) has the run with 2 x 56. An earlier one with 2 x 32, at `7dac5fc`, gave 81% through random gateways, and 87% both directly and through non-holders.

| suspect | finding |
|---|---|
| reads that the gateway can serve itself | Confirmed. It forwards 74% of the reads among 8 nodes, and 96% among 56. |
| the slowest machine | Confirmed. Saturated machines carried average traffic, but lost 30% of their core to the host, where the idlest lost 1 to 8%. Clients that keep to eight gateways get 13 to 18% more from the same cluster. |
| the hottest holder | No. The busiest store reads about twice the mean at every size. |
| the gateways' caches | No. They serve 2 to 3% of the reads at every size. |
| handshakes | Little. A saturated node makes 2.1 a second among 56 nodes, and 1.5 among 8. |
| the node's own CPU time | It is a fifth of the core at every size. The tunnels and the host decide the goodput, so it follows the network bytes of a request. |

A cold start does grow with the size, or at least is slow in the large cluster. Its first 2,240 uploads, 16 at once on each gateway, took about 15 s. Meanwhile each node made 28 handshakes a second, and the writers sent 1.4 hedges
for each upload. We did not change that.

On one machine with 31 nodes for each core, the cold start fails. A profile of 25 of 124 nodes showed 52% of their CPU time in TLS handshakes, and most dials were for control calls. A server spends 0.1 s on that.
We suspect that late answers make the readiness check and the link's probes call further peers, each with a handshake, but did not count the calls by method.
