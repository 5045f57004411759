# One queue per disk

## Problem

The scheduler of [background-pacing](background-pacing.md) sized and spaced background requests by a controller on the read p99.
On emulated hard disks it had three faults:

- It spaced requests evenly, so each cost a seek. A scrub got 2 MB/s beside reads, where a full 20 TB disk needs 16.5.
- An idle disk started two requests of 6 MiB, so an off-peak read waited up to 85 ms.
- A clip was one request, and held the images behind it for 33 ms or more.

## Design

A seek takes 12 ms, and 512 KiB take 2.6 ms. So pieces of that size that follow each other without a pause cost an image
1.3 ms on average, and no seek. What hurts is the seek back after each foreground read. Background work therefore runs in
bursts at the lowest priority: most reads meet none, and the share limits only the transfer, for the sake of the CPU and the network.

The one measured quantity is the seek time, from foreground reads. On flash it is near zero, and then clips are not split and
writes are not held back. No rule asks for the kind of disk.

A disk accepts writes into its cache at 550 MB/s, and any flush then blocks reads until the cache is empty: 160 ms for 32 MiB.
A written piece is therefore charged as write-back time, which only an idle disk pays off.

## What failed

The figures are from `internal/iosched`'s simulation, with a hard disk that serves requests in order of arrival.

| option | result |
|---|---|
| each priority gets one piece after its longest wait | four priorities on an idle disk alternated by pieces, with a seek for each: 36 MB/s in all. With whole transfers in an aging order: 144 MB/s |
| an overdue clip gets one more piece | at 65 reads/s each piece cost a seek and the clips' p99 was 95 s. An overdue clip is now finished in one request |

At 25 cold reads/s the image p99 is 42 ms alone, 47 ms beside 49 MB/s of rewrites, and 202 ms without pacing.

## On the emulator's drive model

`TestDiskQueueKeepsTheReadLimitsOnTheModelledDrive` gives one modelled drive its part of the production benchmark, for 30 virtual minutes.
Image read p99 in ms, by requests/s per disk, with one change at a time:

| | 21 | 30 | 75 | 110 |
|---|---|---|---|---|
| no background work (10 minutes) | 21.7 | 22.9 | 28.4 | 31.7 |
| **as built** | 23.5 | 25.3 | 32.5 | 38.8 |
| no slack for write-back when another transfer takes over | 23.4 | 25.0 | 32.4 | 38.4 |
| that, and no charge for write-back at all | 24.1 | 26.4 | 38.3 | 49.8 |
| that, and pieces of 128 KiB; 256 KiB; 1 MiB | 23.5; 23.3; 24.2 | 26.3; 24.6; 25.5 | 38.0; 32.0; 33.5 | 48.8; 38.1; 39.6 |
| that, and bursts four times as long | 23.3 | 24.9 | 32.0 | 38.2 |
| that, and no limit on the share | 23.2 | 25.0 | 31.9 | 38.0 |

Only the charge for write-back matters. The other gains are smaller than the noise of a real run, and were dropped.

## What that model missed

The real benchmark gave 53 to 55 ms at 110, not 39. A [trace](../../measurements/production-benchmark.md#where-the-tail-goes) showed three faults that the model did not have:

- A job's output took four commits of ext4's journal, and none went through the queue. Pieces of other transfers ran between their eight flushes, and each flush held all reads.
- The queue took a piece for a cached write only if it lasted less than half its transfer time. Real writes were often slower, so the next transfer began on a dirty cache. The disk
  then alternated between the two, at 30 ms for each 512 KiB of either.
- Consecutive transfers of a scrub shared one block, which cost a rotation for every 6 MiB.

The model got these costs, varying sizes and the reads of superblocks. Image read p99 in the disk, each row adding to the one above:

| | 21 | 110 |
|---|---|---|
| the first queue | 24.9 | 45.5 |
| callers state whether they read, write or sync; reads wait for the write-back | 24.6 | 45.8 |
| syncs and metadata reads go through the queue | 24.0 | 39.9 |
| two commits per output instead of four | 23.8 | 38.7 |
| the piece that seeks has 32 KiB | 23.4 | 38.0 |
| **as built:** also 8 MiB of write-back, whole shards in one transfer, and rarer saves of the scrub times (14 disks) | 23.1 | 36.5 |
| no background work at all | 21.7 | 32.1 |

Together they took the real benchmark from 55.0 to 41.3 ms at 110, in one run of 20 s each, and the disks from 87% to 71% busy. The single steps were
measured only in the model, because all but one are smaller than the spread of real runs.

These were tried on 14 modelled disks, and dropped. The queue as built gives 23.1 ms at 21 and 37.6 at 115.

| option | at 21 | at 115 |
|---|---|---|
| hold new images back while one has waited 10 ms; 25 ms, so that the disk cannot reorder them | 23.1 | 38.7; 37.9 |
| at most 3 images in the disk (at 110, a limit of 1 or 2 cost 11 or 2 ms) | 23.1 | 37.8 |
| pieces of 256 KiB for reads; for writes | 23.0; 23.1 | 37.5; 38.6 |
| writes in batches of 30 MiB; bursts seven times as long | 23.1; 23.0 | 37.6; 37.4 |
| ranges of clips yield to images too | 23.1 | 37.3 |
| one commit per output, which needs an order of writes that POSIX does not promise | 23.0 | 36.8 |
| no read-back of a job's output | 23.0 | 37.1 |

## Decoding around a busy disk

A read can avoid its holder's queue by a decode from four other disks. The table has the p99 in 14 modelled disks, and in brackets the % of cold reads that were decoded.

| decode if the holder predicts more than | 21 | 45 | 110 | 130 |
|---|---|---|---|---|
| never | 23.1 | 27.0 | 36.7 | 40.5 |
| **50 ms, as built** | 23.1 | 27.0 | 36.5 (0.3) | 39.9 (0.5) |
| 32 ms | 23.1 | 26.7 (0.4) | 37.5 (6) | 122 (25) |
| 18 ms | 22.2 (6) | 27.7 (15) | 142 (88) | 204 (98) |
| 18 ms, if a probe finds four idle disks | 22.1 (5) | 24.7 (9) | 36.9 (9) | 40.7 (7) |
| 32 ms, if a probe finds four that predict less than 22 | 23.1 | 26.7 (0.4) | 35.1 (3) | 38.8 (4) |
| 40 ms, but read from the other site | 23.1 | 27.0 | 36.9 (1) | 40.3 (2) |

Without a probe, a low threshold is unstable. With one, the rate within 25 ms would rise by half. It was not built, because it takes 1.15 to 1.27 disk reads per cold read, and the
target is 1.05.

## Costs

- An idle disk with several jobs reaches 72% of its sequential rate. Larger transfers would need larger buffers.
- A cloud volume with a limit on requests is no longer recognized. That guess also took a saturated SSD for one. `max_iops` states the
  limit instead. It is off by default because physical disks have none.
- On a saturated disk a repair gets one piece per 7 seeks. With pieces of 10 ms that is 10% of the time, as before. One per 16 seeks gave 5%.
- A read from the disk now allocates three small closures. Reads from memory still allocate nothing.
