# The tail at the peak

## Problem

The main number stood at 2.1x SeaweedFS, while the cores were only 60% busy at that rate. Image upload p99 ended every
search. All runs below are the mix on 2 x 4 nodes of an idle 32-core VM (EPYC family 25), 4 to 6 s each. The
experiments were switches in a scratch build, and were not committed.

## The disk was the limit on four cores

Steps above 7,000 requests/s passed on a new cluster and then failed with mean syncs of 30 to 70 ms. fio showed why: the
virtual disk takes 1.8 GB/s for its first 12 GB, and then 440 MB/s until files are deleted. Four copies of the mix
write 440 MB/s at 4,800 requests/s, and a search on four cores writes more than 12 GB. SeaweedFS syncs one copy and runs
at a third of the rate, so it never gets there. The comparison therefore also runs on two cores, where the CPU limits
both systems.

## Where a slow upload waits

Timestamps at each stage of every image upload, on two cores at 3,600 requests/s, in ms. The link is 10 ms each way.

| | batch | to the slowest store | queue | write | sync | back | total |
|---|---|---|---|---|---|---|---|
| light load | 0.3 | 11.1 | 0 | 0.4 | 0.5 | 10.4 | 22.7 |
| mean | 3.3 | 12.5 | 0.1 | 1.0 | 0.9 | 10.9 | 28.7 |
| slowest 3% | 6.3 | 31.9 | 1.2 | 7.2 | 3.4 | 15.4 | 65.3 |

Every stage stretches at once: these are bursts of clips that fill the cores. Both systems reach their limits at about
75% of the CPU, so the main number follows the CPU per request, unless something amplifies a burst. Hedges did.

## Hedge backoff

A healthy cluster near its peak hedged 3 to 15% of its uploads. Each hedge is four more appends in the middle of a
burst, and one that wins by chance moves the gateway to its spare volume, which costs a further network hop.

Eight alternating runs at 4,800 requests/s on two cores, with the same seeds:

| | image upload p99, ms | median | hedges per run |
|---|---|---|---|
| before | 91, 76, 95, 92, 131, 82, 73, 56 | 87 | 69 to 228 |
| no hedges | 104, 81, 58, 66, 66, 83, 63, 48 | 66 | 0 |
| **10 ms more delay per lost hedge** | 106, 133, 61, 54, 54, 71, 54, 89 | 66 | 13 to 79 |
| that, and batches 7 ms apart | 129, 79, 51, 63, 60, 78, 94, 55 | 70 | 10 to 78 |

The backoff won five of the eight pairs, and the ranges overlap, so the gain is likely rather than proven. It was kept
because it also removes half of the hedges, and because a hedge around a sick store wins and so adds no backoff. On
noisier 8-core machines, 20 runs each way had shown no effect of hedges at all.

## Not adopted

CPU ratios are medians of 12 runs side by side at 1,800 requests/s, six clusters at a time on two cores each.

| attempt | result |
|---|---|
| io_uring for appends: one `RWF_DSYNC` write, completed through the network poller | CPU 0.96 (0.90-1.03). At 5,100 requests/s, 320 µs against 319 and no better p99. The kernel hands an extending write to a worker thread, so the wake-ups remain. Container runtimes also forbid it |
| `GOMAXPROCS=1` | CPU 0.93 (0.86-0.98), but read p99 of 8.8 ms against 4.5 |
| both | CPU 0.87 (0.84-0.96). At 5,100 requests/s, 298 µs and upload p99 of 111 ms against 137. It suits only nodes that share cores, and every uncached read would stop the node until the monitor thread noticed |
| zeros written 2 MiB ahead of an image volume, so that most syncs write no metadata | CPU 0.98 (0.86-1.02), and a sync of 0.3 ms against 0.5. It writes images twice, on a disk that is already the limit. A shared journal per disk has the same cost, and so was not built |
| profile-guided optimization | CPU 1.00 (0.94-1.05) |
| huge pages for the Go heap and the text | none: 483 and 487 µs against 484 and 430 |
| clips written in pieces of 512 KiB | no consistent change in nine runs |
| a scheduler slice of 200 µs (`sched_setattr`) | no consistent change in six runs |
| `sched_yield` after each 256 KiB of a transfer | median upload p99 of 80 ms against 75; 5% more CPU |
| that, with `runtime.Gosched` after each MiB and four Ps | 57 ms against 69, but 9% more CPU, clips 1.7 times slower, and a collapse in one run of six |
| `runtime.Gosched` alone; four Ps alone | 85 ms and 70 ms against 69 |

**A wrong guess:** that small requests wait behind the kernel's 4 ms time slices, and that yielding would let the cores
run at 90%. The first six runs seemed to confirm it, and the next six did not.

Estimated from profiles and not built: receiving appends straight into the record cache (1.5%), splicing them to the
local replicas (2%), and one progress frame for both remote stores (1%). A TLS record layer that encrypts in place
would save about 3.5%, but only by replacing `crypto/tls`.

## Light load

The median upload takes 22.9 ms: the round trip, 0.9 ms to write and sync, 1.5 ms for five hops through TLS and the link
emulator, and 0.5 ms for HTTP and batching. The target of 21.4 ms allows 0.4 ms for the first and 1 ms for the rest.

## The final comparison

The first full run, with every search starting at 2,600 requests/s, gave 3.4x on two cores. SeaweedFS had reached 179 to
255 per server in six searches from 1,500/s, and only 156 to 166 there. So the run was repeated with each system starting near
its result, which gave 2.98x, and that is the figure in the README. `GOMAXPROCS=1` did not help SeaweedFS: 180, 234 and 203
against 187, 255 and 179.

Two sets of single operations were discarded. In one the host withheld 40% of the CPU time, and a search ended at 83
requests/s per server. The other ran on a VM whose memory had not been touched, where an upload took 6.9 ms of CPU against the
baseline's 2.9, probably in the first use of the record cache's pages.
