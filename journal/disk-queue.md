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
A piece that ends sooner than the platter allows is therefore charged as write-back time, which only an idle disk pays off.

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

## Costs

- An idle disk with several jobs reaches 72% of its sequential rate. Larger transfers would need larger buffers.
- A cloud volume with a limit on requests is no longer recognized. That guess also took a saturated SSD for one. `max_iops` states the
  limit instead. It is off by default because physical disks have none.
- On a saturated disk a repair gets one piece per 16 seeks. With pieces of 10 ms that is 5% of the time; it was 10%.
- A read from the disk now allocates three small closures. Reads from memory still allocate nothing.
