# One memory limit per node

## Problem

With 8 nodes in a cgroup of 4 GiB, an overload filled the memory and the cluster stalled for seconds. Sampling the cgroup during a
search showed why. Each node went from 345 MiB to between 420 and 520 MiB in the first overloaded step, and stayed there for over 20 s.
The page cache fell from 1.2 GiB to 150 MiB. The record cache accounts for 170 MiB. Most of the rest was taken to be free buffers, of which a
node kept up to 256 MiB outside every budget.

The stalls of seconds were not reproduced with only the servers in the cgroup. The earlier runs had the generator in it too.

## Choice

`memory_limit` sets each cache and budget to a share, lowers the bound of the free buffers, and gives the Go runtime a soft limit.
That limit stays above the live heap, because indexes cannot be evicted and the collector would otherwise run continuously.

| | before | after |
|---|---|---|
| all processes after an overloaded step | 3.2 to 3.8 GiB | 2.3 to 2.6 GiB; 3.2 GiB once, at 1.6 times the main number with a full disk |
| main number per server, alternating on one noisy VM | 425; 463; 464 | 501; 305; 440 |

So the change bounds memory, and gains nothing in the main number. At 3,000 requests/s the soft limit costs nothing measurable: 866, 807 and
827 µs per request with it, and 835, 796 and 822 without.

The shares add up to more than the limit, since they are rarely full together. It is no hard bound: connections, losing hedges and
reads for other gateways are limited only by their counts. A hard one would need stores to stop reading their append streams,
and then one paused relay could block the others. That was not built.

## The record cache's share

Wrong guess: that page cache would do as well as the ring, which the kernel cannot reclaim. After one overload run had taken a node to 505
of its 512 MiB, the ring was cut to leave 384 MiB.

| ring per node | main number per server | µs per request at 3,000/s | largest node under overload, limit 512 MiB |
|---|---|---|---|
| 98 MiB (128 at that limit) | 440; 441; 403, against 490 and 529 for the old code in between | 866; 807; 827 | 379 to 397 MiB |
| 160 MiB (170) | level with the old code, as above | 835; 746; 781, with 192 MiB | 410 to 452 MiB |

It now leaves 320 MiB, so a node with less than 384 MiB uses only the page cache.

## SeaweedFS's heap

| setting | main number per server |
|---|---|
| `GOMEMLIMIT=96MiB` | 146; 88 |
| `192MiB` | 77 to 181 in 13 runs, median 134 |
| `320MiB`, chosen | 118 to 169 in 8 runs, median 155 |
| Go's default collector, no limit | killed for lack of memory during the preload, twice |

The differences are within the noise of these machines, whose hosts took up to a third of the CPU time in the worst runs.

## A trap

A VM's disk of 23 GB fills after about 80,000 requests. Uploads then miss, which looks like a stall, and with a small
`store.reserve_fraction` the directory members on that disk exit. Two haystore searches that passed 4,440 requests/s and then tried 7,104
ended that way, and were repeated from a higher first rate.

## Jobs had no share

`BenchmarkMemoryLimit` was the first test of all loads together. Heap profiles showed that jobs, not degraded reads, were the largest part: a conversion holds
one needle of each data fragment and 6 MiB per target, about 100 MiB with needles of 16 MB, and a node ran four of them and four repairs.

| change, cumulative | peak at 256 MiB | at 384 MiB | at 512 MiB |
|---|---|---|---|
| before | 210, 133% | 113% | 97% |
| one job of each kind per 320 MiB; above its limit the heap grows by a tenth between collections, not a quarter | 102% | | |
| fewer connections and free buffers at small limits | 108, 111, 107% | 81% | 88% |

The last row gained nothing measurable at 256 MiB. The least budgets of one repair, one rewrite, one degraded read and one transfer of each kind exceed that limit, so no
static division can hold it. Making the buffer pool wait would, but its callers include connection readers and holders of locks. That was not built.
