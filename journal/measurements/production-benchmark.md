# The production benchmark

## Problem

The old main number came from data in memory. The old disk emulator charged one seek per call inside the process, so it missed the
file system's journal and could not run SeaweedFS. [docs/develop/benchmarking.md](../../docs/develop/benchmarking.md) describes the replacement. It reproduces
independent measurements of `973e8bc`: 128 to 132 ms of write time per upload against 128, and read p99s of 44 and 100 ms against 42 and 110.

## Mistakes in the benchmark

| mistake | symptom | correction |
|---|---|---|
| flash was filled at full speed, so too many volumes left it | no conversion during the run | a slow refill |
| popular objects were warmed by sampling | 6% of "reads from memory" reached a disk | each is read 12 times |
| cold objects stayed in the record cache from their upload | 0.85 disk reads per cold read | the nodes restart |
| tiny shards were not evicted, but got one disk's share of the reads | 0.92 to 0.95 on a busy machine | they get no cold reads |
| scrubbing of flash was estimated | hard disks seemed to reach 12 to 14 MB/s | a counter |
| SeaweedFS's `-diskType=hdd` matches every disk, and so does disk index 0 | all, then a quarter, of its shards were on flash | another tag, and flash first |
| the scrub rate followed from `scrub_period` and a growing content | a restart and a new load before each step of a search | `max_scrub_rate`, and one load for all steps |
| SeaweedFS's disks were scrubbed in evenly spaced pieces, with a seek back after every read | its read p99 was 44 and 56 ms at 35 and 50 requests/s | bursts, as haystore's: 37 and 48 ms |
| SeaweedFS reserves 1 MiB per assigned ID | small volumes counted as full at once | `dataSize=1` |

The validity checks on scrubbing and on disk reads per cold read found four of these.

## Where the tail goes

A trace of every disk command gave the time of cold image reads inside the emulator. A quarter of the reads are cold, so their p96 is about the overall p99.

| requests/s per disk | 21 | 110 |
|---|---|---|
| p96 in the disk | 22.5 ms | 41.0 |
| the same without the waits for background reads; writes; metadata | 21.8; 22.3; 21.9 | 36.8; 39.1; 40.0 |
| p96 at the client | 28.4 | 53.4 |
| p96 of the other reads, at the client | 7.9 | 8.7 |

It seemed that the disk matched [the model](../decisions/store/disk-queue.md), that 6 to 12 ms lay above it, and that the queue needed no tuning. The last conclusion was wrong.

One cause is the Go runtime. The thread that polls the network runs the goroutine that it finds. If that blocks in `pread` while other
processors are idle, nothing polls for 10 ms. In a test program, a ping during another connection's blocking call took 10.3 ms at
the median, and 0.2 ms when an empty goroutine was started before the call. `vfs` now does that. In one run each, the read and upload p99 went from 28.5 and 40.3 ms to
27.1 and 34.3 at 21 requests/s, and from 53.8 and 47.6 to 53.4 and 43.1 at 110.

A second trace joined the times of each cold image read in the generator, the gateway, the store and the emulator. Median and p96 in ms, over 20 s:

| stage | at 21 | at 110 |
|---|---|---|
| dispatch lag | 0.1, 0.3 | 0.2, 1.6 |
| to the gateway's reader | 0.1, 0.5 | 0.2, 1.3 |
| to the store | 0.2, 0.5 | 0.2, 1.4 |
| through the kernel to the disk | 0.2, 0.4 | 0.2, **15.7** |
| in the disk | 13.3, 23.1 | 18.0, 41.4 |
| the emulator's late wake-up | 0.1, 0.3 | 0.1, 0.8 |
| back to the store | 0.2, 0.5 | 0.2, 1.1 |
| back to the gateway | 0.4, 0.9 | 0.5, 1.9 |
| back to the client | 0.2, 0.5 | 0.3, 1.5 |

So the missing time at 110 was spent in the kernel, before the emulator saw the read. It went away once the syncs of jobs were fewer and [went through the queue](../decisions/store/disk-queue.md#what-that-model-missed):
the reads had waited behind flushes. The rest is 2 to 3 ms in eight stages, each of which wakes at least one thread on an idle virtual CPU. None of them dominates.

## A 503 after a dead flash disk

One read-back of all objects had stopped at a 503 for a clip, and the generator had discarded the body. It now reports it. Six further read-backs on 3 or 4 cores did not fail, two of them with the
same build, so the cause is inferred.

The read-back requests 64 consecutive clips at once, and about ten fill a disk's `max_pending_read_bytes`. Any further read of that disk failed at once. With the other replica dead, only
the link remained, whose budget refuses bursts. A trace showed that limit being reached once in a read-back on an idle machine, where another source then answered. Clips now wait for that memory.

## Other settings that were run

| setting | result |
|---|---|
| `paused-node` with `degraded_read=remote` | read p99 52.3 ms, against 53.6 with decoding |
| machines with 8 cores | haystore and the emulator saturate them from about 21 requests/s per disk: read p99 31 to 71 ms at 21, and 504 at 40; 8% failed at 110. The scaled-down `scrub_period` also scrubs flash ten times too fast |
| 32 cores whose host withheld 2 to 8 of them on average | read p99 34 ms at 21, and 158 to 235 in the fault profiles at 75; 2% failed at 110 |
| each group of processes pinned to cores of its own | before the queue's change, 26.9 and 52.6 ms at 21 and 110, against 25.5 and 55.0; on 16 cores, 30 and 37 ms at 21, against 26 and 28 |
| direct I/O for half of the cold images | they took 504 µs in the kernel at the median, and the others 534; dropped |
| the current queue on 32 cores whose host withheld 8 | 25.3 and 28.7 ms at 21, and 61 and 69 at 110, of which 22.5 and 37 were in the disk |
| the current queue on 16 idle cores | 26.2 ms at 21, and 59 at 110 |
| SeaweedFS without `-maintenanceMBps=20` | read p99 24.4, 34, 35.5 and 122 ms at 5, 10, 21 and 40, against 24.0, 27, 35.6 and 43 with it |
| SeaweedFS without flash, in four unequal racks and with its own volume growth | 160 ms of write time per upload in one run, against 227 to 232 |
| `--search` on 10 busy cores, with steps of 10 s and `--limit-factor 1.5`, as a test of the command | haystore 49, limited by the CPU; SeaweedFS 32 |
| clips written at the platter's rate without flash, since reverted | `no-flash-writes`: 46.5 ms of write time, upload p99 87 ms. `no-flash-80ms`, twice: reads 94 and 101 ms, uploads 1,032 and 1,209 ms, 1 and 7 requests refused, disks 97% busy |

## Results before syncs went through the queue

These are single runs on an idle VM with 32 vCPUs of an AMD EPYC, for 60 s, or for 40 s where marked with *. `973e8bc` has no flash tier, and
keeps up with neither scrubbing nor conversion.

| profile | rate | read | upload | disk time, and its computed limit | `973e8bc`: read, upload | target |
|---|---|---|---|---|---|---|
| `flash-25ms` | 21 | **27.1** | 34 | 24%, 15% | 44, 302 | reads 25: missed |
| `flash-40ms` | 70 | 40.2 | 39 | 58%, 33% | | |
| `flash-40ms` | 110 | 53.4; clips 312 | 43 | 87%, 46% | 100, 604 | reads 40: missed; clips 400: met |
| `paused-node`* | 75 | 53.6 | 49 | 66%, 37% | | reads 45: missed |
| `slow-disk`* | 75 | 45.9 | 45 | 59%, 34% | | reads 45: missed |
| `no-flash-80ms`* | 100 | 79.9 | 371 | 92%, 47% | | uploads 120: missed, and scrubbing gets half its rate |

| % of disk time | random reads | sequential reads | small writes | large writes | journal writes |
|---|---|---|---|---|---|
| with flash, at 21 | 9.3 | 12.6 | 0.2 | 1.1 | 0.5 |
| `973e8bc` at 21 | 8.1 | 9.1 | 7.4 | 2.4 | 11.7 |
| with flash, at 110 | 38.5 | 31.8 | 0.9 | 13.7 | 2.3 |
| `973e8bc` at 110 | 33.8 | 10.7 | 13.9 | 9.7 | 24.6 |

Most of the time above the limit goes to seeks back to background work after each image. Inside the disks, the read p99 is 22.5 ms
at 21 and 41 ms at 110; the rest was then unexplained. Flash takes 1.08 bytes per byte stored (target 1.1).

These are ranges of three runs of 60 s on VMs with 8 vCPUs, whose lack of CPU lengthens the latencies.

| profile | figure | haystore | `973e8bc` | SeaweedFS 4.53 | target |
|---|---|---|---|---|---|
| `no-flash-writes` | ms of write time per upload | 42.3 to 45.6 | 130 to 132 | 227 to 232; 160 in its best run | 45: met by the median |
| | upload p99 | 110 to 117 | 184 to 190 | 340 to 375 | 70: missed |
| `dark-site` | read p99 | 61 to 78 | 41 (one run) | | 50: missed |
| | repair, MB/s per disk | 45 to 49 | 6 | | 50: missed |
| `flash-full`, `flash-stalled`, `flash-dead` | failed requests | 0 under load; the read-back succeeded in 8 of 9 runs, and once stopped at a 503 for a clip | | | none: met under load |
| `cold-3`; `cold-60` | disk reads per cold read | 1.00; 0.99 (one run each, 32 vCPUs) | 1.6 to 1.7 at 3% | | 1.05: met |

With flash and `-maintenanceMBps=20`, SeaweedFS had read p99s of 24, 27, 36 and 43 ms at rates of 5, 10, 21 and 40, in one such run each. About a quarter of its
cold shards were on flash in those runs, in its favour. At 40 ms haystore thus serves 1.7 to 3.3 times as much, but on another machine;
the target is 3 in the same run. On 8 vCPUs, haystore's latencies were the higher ones at every rate.

## A repeat of the main number

At `dc3e562`, one run on an idle machine had a read p99 of 25.3 ms and an upload p99 of 30. Three more ran on a VM whose host withheld 900 to 2,100 CPU seconds from each.
Two had 101 and 30.9 ms for reads, and 284 and 108 for uploads, with no failed request. The third exceeded its time limit.
