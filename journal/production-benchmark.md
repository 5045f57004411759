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

The first guess, that the disk queue needed tuning, was wrong: the disk matches [the model](disk-queue.md), and 6 to 12 ms lie above it.

One cause is the Go runtime. The thread that polls the network runs the goroutine that it finds. If that blocks in `pread` while other
processors are idle, nothing polls for 10 ms. In a test program, a ping during another connection's blocking call took 10.3 ms at
the median, and 0.2 ms when an empty goroutine was started before the call. `vfs` now does that. In one run each, the read and upload p99 went from 28.5 and 40.3 ms to
27.1 and 34.3 at 21 requests/s, and from 53.8 and 47.6 to 53.4 and 43.1 at 110.

So most of the gap at 110 is still unexplained. The untested candidates are reads that wait in the loop device behind a flush (1.9 a
second, mostly because the volumes are small), refusals by a busy store followed by a decode, clips ahead of images on the CPU, and the generator's lag (p99 3.3 ms).

## Other settings that were run

| setting | result |
|---|---|
| `paused-node` with `degraded_read=remote` | read p99 52.3 ms, against 53.6 with decoding |
| machines with 8 cores | haystore and the emulator saturate them from about 21 requests/s per disk: read p99 31 to 71 ms at 21, and 504 at 40; 8% failed at 110. The scaled-down `scrub_period` also scrubs flash ten times too fast |
| 32 cores whose host withheld 2 to 8 of them on average | read p99 34 ms at 21, and 158 to 235 in the fault profiles at 75; 2% failed at 110 |
| SeaweedFS without `-maintenanceMBps=20` | read p99 24.4, 34, 35.5 and 122 ms at 5, 10, 21 and 40, against 24.0, 27, 35.6 and 43 with it |
| SeaweedFS without flash, in four unequal racks and with its own volume growth | 160 ms of write time per upload in one run, against 227 to 232 |
