# The production benchmark

## Problem

The old main number came from data in memory. The old disk emulator charged one seek per call inside the process, so it missed the
file system's journal and could not run SeaweedFS. [docs/benchmarking.md](../docs/benchmarking.md) describes the replacement. It reproduces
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

It seemed that the disk matched [the model](disk-queue.md), that 6 to 12 ms lay above it, and that the queue needed no tuning. The last conclusion was wrong.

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

So the missing time at 110 was spent in the kernel, before the emulator saw the read. It went away once the syncs of jobs were fewer and [went through the queue](disk-queue.md#what-that-model-missed):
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
