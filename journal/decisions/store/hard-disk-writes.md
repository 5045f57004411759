# Appends on hard disks

## Problem

Without flash, an upload cost 130 ms of disk time, although its four replicas transfer in 7. Each append extended its file, so
each sync wrote the data, then ext4's journal, then the commit record, and the head had to come back for the next append.

## Extents against a journal

Both were built into the engine and crash-tested. Commit `aaa7315` has the journal and `test/writepath`, which drives one node's four
emulated disks: four volumes of images and four of clips, Poisson arrivals, and cold reads at a quarter of the read rate unless the column
says otherwise. Deferred writes count. There is no link, disk queue or background work. Each cell is one run of 40 s on a shared machine,
in ms; repeated runs agreed within 2 ms of write time and 25% of a p99.

| write path | write time per upload at 21 requests/s per disk, no reads | with reads | append p99 at 21 | at 100 | read p99 at 100 |
|---|---|---|---|---|---|
| extending appends | 132 | 135 | 117 | 444 | 116 |
| extents of 2 MiB | 45.2 | 58.7 | 89 | 295 | 112 |
| **extents of 4 MiB** | 42.7 | 56.8 | 87 | 266 | 112 |
| extents of 8 MiB | 43.2 | 57.2 | 103 | 260 | 123 |
| 4 MiB, and a checkpoint every 256 MiB instead of 32 | 41.5 | 53.0 | 80 | 227 | 101 |
| 4 MiB, with two volumes of images on each of two disks | 60.8 | 65.1 | 128 | 737 | 132 |
| a journal on one of the four disks | 44.0 | 50.7 | 76 | 602 | 101 |
| a journal on a disk of its own | 43.0 | 44.9 | 28 | 41 | 119 |

A dedicated journal has much the best upload tail. Extents were kept all the same:

- They need the same write time when reads come from memory, and no disk. A journal that shares its disk is worse under load.
- Whoever can give a node one more device should add flash, which takes the appends off the hard disks altogether.
- A journal makes the newest needles of every disk depend on one other disk. It needs a replay before every fence, a rule
  for a disk that moves to another node, and its own erasure of deleted bytes. Extents add no state to recovery: a scan skips zeros anyway.

Files that were zeroed before the run, as a stand-in for recycled ones, took 31 ms. Recycling was not built: a recycled file
would keep deleted photos, and zeroing it costs more than the extents do.

Clips get no extents. Zeros for 4 MB take 20 ms, and so does the commit that they would save.

## In the whole system

`haystore-compare production` at 21 requests/s per disk, three runs of 30 s each. Each row includes those above it. Four clusters
shared 32 cores, which spoiled the latencies of `no-flash-writes`. `no-flash-80ms` has two disks per node, and includes the conversion of
128 MiB volumes.

| step | `no-flash-writes`: write time per upload | `no-flash-80ms`: write time | upload p99 | read p99 |
|---|---|---|---|---|
| extending appends | 124, 130, 130 | 178, 160, 172 | 235, 232, 216 | 45, 45, 44 |
| extents, written with the append that needs them; fewer checkpoints | 53.5, 53.6, 50.6 | 111, 104, 98 | 164, 175, 182 | 39, 37, 38 |
| the next extent is written in a pause between appends | 51.3, 50.5, 49.1 | 109, 105, 111 | 146, 165, 143 | 36, 39, 38 |
| volumes of images avoid each other's disks | 47.3, 50.3, 47.7 | 106, 98, 109 | 157, 152, 160 | 40, 35, 39 |

**A wrong guess.** The rest of the gap to 42 ms looked like hedges, which go to a spare volume on other disks. But only 1% of the uploads
were hedged. `strace` showed the cause: each disk synced its tombstone file every 5 s. With 30 s, a run of 60 s took 44.4 ms, after
47.2 and 47.9.

## Which disks get extents

Zeros would add 44% to what an SSD writes. `rotational` in sysfs is unreliable for virtual disks, and SSDs may be
listed in `disks`, so the engine times its extending syncs. The first rule counted all syncs since the start. The benchmark
loads its data with the emulator's timing off, so that rule never turned extents on. The rule now looks at the last 16.

On one SSD under 2 x 4 nodes and 128 uploading clients, no file ended in an extent. The cluster took 3,296, 3,255 and 2,972 images/s, and 3,114,
3,134 and 3,227 with extents compiled out.

## The upload tail, which is still too long

The goal without flash was 100 requests/s per disk with reads within 80 ms and uploads within 120 ms. Uploads miss that at every rate tried.
An upload waits for the slowest of four disks. A sync waits for the reads before it and for all that is in the disk's write cache, such as a clip,
an extent or a job's output, and each of those holds the disk for 50 ms or more.

Clips were therefore written through the disk queue, in pieces of 512 KiB at the platter's rate. `no-flash-80ms` at 60 requests/s per disk,
three alternating runs of 25 s on a quiet machine:

| a clip's append | image upload p99 | image read p99 | write time per upload |
|---|---|---|---|
| **one write** | 249, 244, 272 | 54, 58, 56 | 72, 74, 72 |
| in pieces | 215, 206, 180 | 53, 53, 52 | 81, 82, 78 |

It was dropped: the tail stays far from its goal, and the write time, which barely meets its own, rises by a tenth. Of the designs
measured, only those that keep appends off the disks that serve reads reach the goal for uploads: flash, or a dedicated journal.

## Where that tail comes from

These are single runs of 25 to 35 s on a shared machine, whose load adds 5 to 10 ms. Variants alternated on one cluster.
The p99 is measured inside the gateway.

| `no-flash-writes` at 21 | image append p99 | write time per upload | appends to the spare volume |
|---|---|---|---|
| as above | 117 | 49.5 | 14% |
| a slightly overdue primary is used again within a second | 110 | 46.1 | 2.4% |
| and clips are written at the platter's rate | 96 | 43.4 | 1.3% |
| the second row, with no clips in the load | 73 | 31.1 | 0.2% |
| on a quieter machine: the second row | 115 | 46.5 | 5.2% |
| there: the third row, with extents of 2 MiB | 89 | 49.0 | 2.2% |

So clips cause half of the excess over an idle disk, and pacing removes about half of that. The earlier trial had paced them only on busy disks.
The rest is the volume's own extent: 20 ms of zeros, a commit and a seek back hold its next append for up to 70 ms. **Extents therefore miss
the round trip plus 50 ms even without clips.** Smaller ones cost write time. A hedge cannot help, since it ends 100 ms after the upload began.
Ending an extent when an append arrives was tried once, but the host withheld the CPU during that run.

| `no-flash-80ms`, two disks per node | rate | image append p50; p99 | disk time |
|---|---|---|---|
| with paced clips | 10 | 49; 98 | 26% |
| | 21 | 50; 142 | 34% |
| | 50 | 71; 298 | 66% |
| clips in one write | 21 | 49; 136 | 30% |
| no clips in the uploads | 50 | 59; 182 | 53% |
| open volumes on one disk of each node, and stripes on the other | 21 | 59; 173 | 32% |
| | 50 | 135; 906 | 70% |

With two disks, each has two volumes of images and serves reads, so every append seeks and waits for the reads before its flush. At 100 requests/s
the sum is 35% of the disk's time for cold reads, 32% for appends of images, 12% for clips and extents, and 17% for scrubs and conversion before
their seeks. No order of the queue gives the slowest of four such disks a p99 of 100 ms.

A disk that serves no reads improves the read p99 (40 ms against 68 at 50), but then seeks among all eight open volumes of its node, and saturates.
Only one sequential stream per node avoids the seek per append, which is the dedicated journal. It remains the design for this goal, on nodes with
enough disks to spare one, at the cost in recovery rules that is listed above.

On an idle machine, one run of 60 s at `b6a13d1` gave `no-flash-writes` an upload p99 of 86.5 ms and 46.5 ms of write time. At 100 requests/s,
`no-flash-80ms` got worse: reads 94 ms and uploads 1,032, against 80 and 371. A fault of the disk queue, fixed in `ac592c4`, was one cause. Pacing may be another,
since pieces cost a tenth more write time on busy disks in the earlier trial. That was not tested.

### Pacing was removed again

Commit `2ab7ed4` has the writes at the platter's rate. They had been tried only up to 50 requests/s per disk. At 100, reads fall between the pieces, and each piece pays a seek.
Two pairs of runs of 30 s, side by side on 15 cores each; the second paced run also hedged appends at the 95th percentile, which did not help:

| a clip's append | image upload p99 | refused requests | disk time of large writes, first pair |
|---|---|---|---|
| at the platter's rate | 1,245, 1,028 | 23, 2 | 21% |
| **one write** | 491, 432 | 0, 0 | 14% |

At 21 requests/s that gives up about 15 ms of an upload p99 that misses its goal either way.

## Power loss

2 x 3 virtual machines, each with a node and a directory member, lost power together three times, 35 s apart, under `test/audit load`.
Their disks were capped at 200 IOPS, which turned extents on: 5 to 13 files per machine ended in zeros at each restart. The record cache
was off, because this kind of power loss keeps direct writes; those are covered only by the simulated disk.

All 4,252 acknowledged uploads were then read from both sites, or were not found because they had been deleted. With the append's sync removed,
one power loss made the same checker report unreadable objects.
