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

## Costs

- An idle disk with several jobs reaches 72% of its sequential rate. Larger transfers would need larger buffers.
- A cloud volume with a limit on requests is no longer recognized. That guess also took a saturated SSD for one. `max_iops` states the
  limit instead. It is off by default because physical disks have none.
- A read from the disk now allocates three small closures. Reads from memory still allocate nothing.
