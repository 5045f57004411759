# Appends and reads: buffered, direct or mapped

## Problem

CPU per request is the headline number. The main mix has 14 reads per upload, and each upload is written and synced four
times, so one copy of a needle sees one append and 3.5 reads on average. The first question was which of the two costs more.

## Method

A standalone Go probe, not kept. Four goroutines each appended 1,000 log-normal records (mean 150 KB) to a file of their own.
A read includes CRC32C. CPU is the process's user and system time, plus the run time of all `kworker`, `jbd2` and
`ksoftirqd` threads, in µs per needle. Cells show three runs. The machine was a 32-core AMD EPYC VM with Linux 7.3 and
ext4 **without a journal** on a virtio disk, at a load average under 2 unless stated. Device requests are dear in a VM, and
a journal adds its own commit, so measure again on production hardware. `BenchmarkAppend` and `BenchmarkTryReadNeedle` in
`internal/volume` time the shipped paths.

## Appends alone

| one `fdatasync` per needle, unless stated | CPU | device writes per needle |
|---|---|---|
| buffered | 493, 476, 493 | 3.9 |
| buffered, `fallocate` 16 MiB ahead | 485, 421, 468 | 3.8 |
| buffered, `O_DSYNC` instead | 507, 520, 514 | 3.9 |
| buffered, over zeros written before | 344, 356, 337, plus 66 for the zeros | 2.2 |
| buffered, 4 needles per sync | 210, 211, 213 | 1.0 |
| buffered, no sync (a floor) | 110, 115, 107 | 0.04 |
| direct | 300, 314, 264 | 3.1 |
| direct, `fallocate` | 305, 311, 310 | 3.6 |
| direct, `O_DSYNC` instead | 290, 296, 305 | 3.0 |
| direct, over zeros written before | 178, 198, 178, plus 65 for the zeros | 2.2 |
| direct, 4 needles per sync | 110, 151, 110 | 0.8 |

A cached read costs about 35. So the four appends of an upload (1,900) cost four times as much as its 14 reads (490), and
three quarters of an append is the sync, not the bytes.

## Appends with their reads

Direct appends looked like a 40% gain. But the first read then comes from the disk: 164, 182, 184 against 29, 35, 30.
One append and 3.5 reads, with the reads drawn uniformly (96% of the needles are read) or by a Zipf law (68%):

| | uniform | Zipf |
|---|---|---|
| buffered | 537, 529, 568 | 446, 493, 497 |
| buffered, `fallocate` | 493, 513, 519 | 405, 452, 476 |
| direct | 523, 523, 541 | 448, 505, 430 |
| buffered, 4 per sync | 271, 307, 282 | 270, 276, 230 |
| direct, 4 per sync | 357, 405, 390 | 339, 337, 274 |

Direct ties at light load and loses 20 to 40% once batches form, which is when CPU matters. It also costs a seek for each
first read, and 512-byte appends do not work on disks with 4 KiB sectors.

**A wrong guess.** `fallocate` won all six runs above by 3 to 9%, but it always ran second. With the order alternated (load
average 12) it took 612, 567, 606 against 602, 612, 606, and 577, 971, 977 against 574, 655, 606. It did not help the
layout either: most of the 150 MB files had 2 or 3 extents with or without it, and the worst had 9 with it and 22 without.

## Reads

| | `pread` | `mmap` |
|---|---|---|
| cached, first touch of the mapping | 38, 36, 37 | 43, 39, 41 with `mincore`, plus 4 to unmap |
| cached, already mapped | the same | 38, 31, 30 with `mincore` |
| cached by an earlier cold read | 69, 63, 83 | 45, 47, 49 at first touch, plus 12 to unmap; then 35, 35, 32 |
| cold | 168, 162, 180 | 182, 171, 190 with `FADV_WILLNEED` and `MADV_POPULATE_READ`, plus 10 to unmap |

`mincore` and `MADV_POPULATE_READ` keep a cold fault off the Go scheduler's threads. With them, `mmap` saves about 2 µs per
read over the 3.5 reads of a recent needle, before the 4 µs to unmap it. It does better on pages that a cold read
brought in; that `pread` was only their second touch, and later ones were not measured. Neither call pins a page: eviction
and then a disk error would raise SIGBUS in whichever goroutine holds the bytes, in the gateway or the RPC layer.

## A journal per disk

The rows "over zeros" suggest a recycled write-ahead file: sync a direct overwrite of it, and leave the data file to a
sync every 32 MiB. This was measured only at load averages of 30 to 85, alternating with the shipped way:

| needles per sync | shipped | write-ahead file |
|---|---|---|
| 1 | 832, 1004, 1160; 689, 531, 750 | 586, 300, 608; 572, 394, 680 |
| 4 | 206, 507, 266; 310, 244, 333 | 493, 529, 247; 363, 280, 337 |

It gains at one needle per sync and not at four, and it writes every byte twice. It was not built into the engine. Its
real advantage would be one sync for all of a disk's open volumes, which this probe does not model.

## Choice

- Appends are buffered: one `pwritev`, one `fdatasync`, no preallocation. The lever is the batch: four needles per sync
  more than halve the cost, so fewer open volumes per disk save more than any flag.
- Reads use `pread` into pooled buffers, with readahead off. `RWF_NOWAIT` serves cached reads without a hand-off.
- Jobs, scrubbing and recovery use direct I/O, so that they neither evict hot pages nor trust cached ones. Jobs do call
  `fallocate`, to reserve their space.
