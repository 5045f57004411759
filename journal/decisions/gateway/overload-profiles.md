# Where the CPU goes in an overload

## Method

[The earlier runs](batch-pacing.md) left the restart and the tails beside batch traffic unexplained. `perf record -e cpu-clock -g` sampled the core that site a's nodes
and five directory members share. Six clusters ran side by side on a quiet 32-core VM, most of whose memory had been touched first.

**These are single runs of 19e117df under the profiler.** They locate costs, and do not replace the documented figures.

| scenario | result | idle, % | directory members, % |
|---|---|---|---|
| restart, 40 KB objects | 80% of the reads and 83% of the uploads afterwards | 0 | 26 to 58; 4 to 9 before |
| burst, 40 KB objects | 79% of the capacity | 12 to 31 at first, then 0 | 8 |
| `burst-3x` | 109% of the capacity, 90% of its bytes | 0 | 19 |
| `backfill` | image read p99 157 ms, upload p99 329 ms, no failure; 55 batch requests/s | about 50 | 9 |
| `mass-delete` | 114 and 175 ms, no failure; 333 batch deletes/s | about 20 | 48 |
| `viral-clip` | 45 and 187 ms, no failure; playback start p99 56 ms, none failed | about 55 | 9 |

The tails of `backfill` and `viral-clip` are a sixth of the earlier ones, though no change aimed at them. The first touch of the VM's memory is the suspect. That was not tested alone.

## Restart

The idle CPU of the name table was a wrong guess: all five members, with both groups, take under a tenth of the core before the restart.
Two runs on a shared machine (79 and 62% of the reads) gave a timeline and a profile.

| seconds | event | share of the cores |
|---|---|---|
| 0 to 1.6 | processes start, and the directories elect leaders | |
| to 6.5 | the directories wait 5 s for marks of a rollback; every read fails after asking all sources and both directories | about a third for those reads |
| 7 to 14 | nine repair jobs write 369 MB, though no disk was lost | 7% in the jobs, and more in their sources and targets |
| from 7 | 5,500 clients a second time out unread, and reconnect | 8% |
| from 7 | the record caches touch their memory again | 3 to 7% |

The target's window opens at 8 s, so the cluster has about a second to warm up beside 12,000 waiting clients.

The start gate should allow 20 failing reads per second and node. A read whose client had left got status 499, which counted as an answer and admitted eight more.
That is fixed, and a lease now wakes the gate's waiters.

Not changed: the wait for marks, which protects P3, and the pace of repairs.

## Mass delete

The pacer spreads deletes so evenly that nearly each has its own commit on five members in both sites, at about 1.2 ms of a site's CPU.
A gateway's call with only batch traffic and under 256 needles now follows its previous call by at least 200 ms.
The cost: a batch client that sends single deletes one at a time gets five a second.

## Backfill and bursts

Beside the backfill the core is half idle, except for dips at the start and 10 s later, when 2,000 clients connect or time out together.
The generator's own dispatch lag had a p99 of 42 ms, so part of the tail is the benchmark's. The rest is not attributed.

In the first seconds of the burst of small objects the servers are partly idle, probably because the generator's two cores are opening 12,000 connections.

## Not tried

Accepting connections at the scheduler's pace, and suspending read hedges while the CPU is saturated (2,570 for 28,782 reads after a restart). `cold-cdn` has still not run to its end.
