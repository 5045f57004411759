# Reads on hard disks

## Problem

One run on 2 x 8 separate machines, with disks capped at 150 IOPS and 150 MiB/s by a token bucket, uniform reads of
150 KB, caches off. Site a had pacing and `degraded_read = "remote"`, site b no pacing and `"decode"`. Both were loaded.

| load per node | site a | site b |
|---|---|---|
| closed loop (a saturated disk did 147 reads/s of 148 KB) | 115 to 121 reads/s in both, with 503s | |
| 105 reads/s, replicas | 2.5% errors | p99 328 ms |
| the same, with conversion | 1.1% errors | 4.4% errors |
| 70 reads/s, stripes | 11% errors | 18% errors |
| the same, one holder dead in each site | 36% errors | 45% errors |

With the holders dead, p50 was above 1 s.

`BenchmarkHardDiskReads` showed the same collapse on one machine, though only at higher loads: at 120% load, goodput
was 26% and 24% of the disks' rate in two runs and 78% in a third. With dead holders at 70% load, 49% of the reads failed.

## Causes

The first four were found by reading the code, and were changed together.

- A holder with a long queue was rated impaired, and its reads went down the degraded paths without any budget.
- A decode's latency, which is that of the slowest of four disks, was counted against the parity holder's direct reads.
- A hedge was executed however busy its disk was. The burst of 256 per gateway alone made 1.30 disk requests per read
  in the first 8 s. A decode cost the budget one token for four seeks.
- A queued read was executed although its caller had timed out.
- `preadv2` with `RWF_NOWAIT` starts to fetch the pages that it misses, so a look into the page cache cost a seek.
- Jobs placed their copies by the count of open volumes. One conversion left 28 to 111 MB per disk.

## Choice

The store knows its queue, and a gateway does not. So each call carries `MaxWait`, and the store refuses it if the
queue's length times the mean service time is more. That one limit has four uses:

| call | limit |
|---|---|
| one of two replicas | 5 ms, then four times what it last refused |
| a fragment's only holder | 100 ms, likewise, with the other site asked in between |
| a hedge, or a degraded read for a live holder | half the latency that it would avoid; an eighth for a decode |
| the last resort | the call's timeout |

Two options were rejected without being built. A token budget for degraded reads cannot tell spare disk time from
overload. A queue in the store, from which reads could be cancelled, would hide them from the disk's own reordering,
and cancelling a call closes its connection.

## Steps

Single runs, unless several figures are given. The machine had a load average of 100 to 700 on 32 cores.

| step | measure | before | after |
|---|---|---|---|
| `MaxWait` | goodput at 120% load | 26%, 24%, 78% | 94%, 95% |
| | failed reads, holders dead, 70% load | 49%, 4.7% | 0.02% |
| | closed loop on replicas | 85%, 85%, 73% | 92%, 92% |
| no hedge within the wait that a replica accepted, or within 1.5x its recent peak | closed loop on replicas | 92%, 92% | 97% |
| `cachestat` or `mincore` before `RWF_NOWAIT` | share of fio's rate; disk reads per read | 49%; 1.76 | 95%; 1.06 |
| a limit on hedges of degraded reads, and the next row | requests per read, holders dead, 70% load | 1.28, 1.34 | 1.19, 1.13, 1.16 |
| the other site is compared with the holder's present queue, not its peak | reads over the link at 120% load | 11%, 20% | 5%, 4%, 1% |
| jobs ignore open volumes | failed reads after a conversion, 70% load | 2.5%, 2.3% | 0%, 0.12%, 0%, 0% |

## What failed

- `MaxWait` looked finished on the emulated disk, which replaces the look into the page cache. On a real, throttled disk
  it reached 49% of fio, because each replica that refused had already read. Hence both benchmarks.
- Sharing a busy holder's reads with the other site was added for the failures after conversion. It reduced them from
  10% to 2.5%, but their cause was placement.
- Three clusters at once on a tmpfs, at a raised priority, gave dispatch lags of 0.1 to 2 s and up to 46% failed reads
  with disks 65% busy. Those runs measured the machine, and are left out, except for the 78%, 73% and 4.7% above.
- `admin compact` does nothing without garbage, so the first compaction figures were those of a quiet cluster.

## The second run on separate machines

Replicas no longer collapsed. Two faults remained, both specific to a cap that admits 15 requests and then none for 100 ms.

| fault | change | measure | before | after |
|---|---|---|---|---|
| completions come in bursts, so the queue looked short; accepted reads waited 100 ms and were hedged | the store weights the interval between completions by its length | reads/s per disk, closed loop | 145.0, 147.4, 143.3 | 150.5, 150.0, 150.5 |
| | | requests per read | 1.05, 1.02, 1.05 | 1.01 |
| one holder had 1.56 times the mean load, and decodes quadrupled its excess on the others | the other site goes first while the holder or a decoder has a queue | p99 at 70% load | 1,005, 1,031, 665 ms | 94, 77 ms |
| | | failed | 0.3%, 0.6%, 0.06% | 0 |
| | | p99 with a holder dead | 554, 1,072, 899 ms | 106, 103 ms |

The second change was measured on the same data, but not alternately.

## Open

- With 8 nodes, decoding for one dead holder needs 1.57 times the seeks per disk, so it cannot carry 70% load. A decode
  therefore yields to the other site at a queue of 40 ms.
- A refused decode has still read the fragments that accepted.
- A capped disk looks idle until its cap is reached, so decoding yields only after some reads have waited for it.
