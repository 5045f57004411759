# Using idle disks fully

## Problem

Conversion and compaction used 42% and 38% of an idle disk, against a target of 80%. Repair was 1.2 to 2.6 times as fast
with 32 stores as with 8, against 3. The suspects were phases that do not overlap, and fixed scheduling delays.

The figures below come from the capped machines of [past-measurements.md](../../measurements/past-measurements.md#separate-machines). They are MiB/s
read per disk, of a limit of 150. Reads are the limit there: a rewrite reads 2.5 bytes for each 1.5 that it writes.

## Causes and steps

fio reached only 76 MiB/s with requests of 6 MiB, at exactly 150 requests a second. The kernel cuts a direct transfer into
units of 256 pages, and the device takes 254 segments, so each MiB of scattered 4 KiB pages became two requests.

| conversion, 512 MiB volumes | MiB/s, each run |
|---|---|
| before | 42, 41, 77 |
| huge pages, and sources and targets chosen by their disks' work (changed together) | 78 |
| and four requests at once on an idle disk instead of two | 79 |
| 8 jobs per node instead of 4 | 110, 100, 109; with four requests at once 79 |
| 12 jobs per node | 128, 122; with four requests at once 129 |
| 16 jobs per node | 129 |
| 12 only on idle disks, alternating with the first row | 125, 98, 131 |

The third run of the old code happened to get contiguous memory (2.2 MB per request instead of 0.5). Its 77 is therefore
the gain of huge pages alone, and shows that the choice of sources and targets added nothing to a conversion.

A conversion takes a slot on six nodes, but for most of its time it waits for one source disk. Five jobs left most of the
eight disks idle, whatever the overlap within a job. On a busy disk more jobs would only lengthen each one's wait for its
turn, towards `source_timeout`, so the higher limit applies to disks that report themselves idle.

Not built: reading half of a volume from each replica, which costs network and helps little once there are enough jobs.

## Repair

| 137 replicas of 64 MiB | 8 stores, 8.3 GB | 32 stores, 8.7 GB |
|---|---|---|
| before | 43.6, 43.8 s | 13.4, 13.4, 12.5 s |
| after | 23.6, 23.7, 21.9 s | 6.8, 7.3, 6.2 s |

The old code already scaled by 3.3. The miss came from the benchmark: 1 GB is a third of a second of work for 31 disks,
and 64 processes shared one machine. Both sizes end with a tail in which the few stores with the most surviving replicas
are the only sources left.

## Wrong turns

- Huge pages were first used for every background buffer. `MADV_COLLAPSE` holds the process's memory lock, and in a virtual
  machine the first touch of a page is slow. On emulated hard disks, read p99 in the first seconds of a conversion was
  81 to 363 ms, and 28 to 30 ms without huge pages; the machine was noisy in some of the former runs. Paced requests do not
  need them, so only an idle disk uses them.
- Whole sites paused for 2 s in some runs, such as the 79 and the 98 above. Goroutine dumps during the latter showed disks
  in the paced mode: the other site was under a read benchmark and sent a few reads over the link. One disk was idle again
  and still sat out its pause, which now ends then.

## Open

- Compaction of stripes reaches 75 to 82%, and 49 to 66% in some runs of the second site. It sends nearly every byte over
  the network twice, and the two cores of a node were 50 to 70% busy on average. The first five seconds are always slower.
- A coordinator asks every holder for its copies, so a silent dead one costs each job 3 s. The runs above removed the node first.
- A job's fixed cost is about 20 small requests per copy. With copies of tens of megabytes, as in `HardDiskIdleWork`, that
  holds an emulated hard disk to 44 to 60% of its sequential rate while it is 68 to 84% busy.
