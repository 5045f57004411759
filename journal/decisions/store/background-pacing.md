# Pacing background work

## Problem

Jobs must keep read p99 within 1.2x of quiet at 70% load, on hard disks too, and use an idle disk fully. All figures
below come from the real scheduler on simulated one-server disks in virtual time (`internal/iosched/simulation_test.go`),
unless they say otherwise. Unpaced, p99 went from 57.9 ms to 455 ms on the hard disk and from 2.85 ms to 90 ms on the SSD.

## Options

**Raise and lower a rate by comparing p99 with a quiet baseline.** Not built. A hard disk at 70% load serves about 90
reads a second, so a usable p99 takes many seconds, and the baseline can be measured only by stopping the jobs.

**Start a request only when no foreground operation is pending, and bound its duration.** Chosen. Such a request shifts
the busy period that follows it by at most its own duration, and nothing accumulates. The controller only has to make
that duration about a sixth of p99, which tolerates a rough estimate and needs no baseline.

## Steps

| change | hard disk p99 | SSD p99 |
|---|---|---|
| quiet | 57.9 ms | 2.85 ms |
| first version: a step every 200 ms, four 4 MiB requests at once when idle | 65.8 ms | 10.8 ms |
| step at once when traffic reaches an idle disk; two requests at once (changed together) | 64.7 ms | 3.56 ms |
| use 75% of the slack, least delay 300 µs instead of 500 (changed together) | 64.3 ms | 3.46 ms |
| a new scheduler starts cautious instead of idle | 60.9 ms | 3.07 ms |

The third row was a wrong guess: the steady state was not the problem. Two full-size requests at the very start left a
backlog that took a large part of the slowest 1% of a 15 s run. The same still happens once whenever traffic reaches
an idle disk. The 75% margin stayed, at a price: 68 MB/s fell to 58 on the SSD and 4.5 to 3.7 on the hard disk.

With a seek before every request, 4 MiB requests reach exactly 80% of the hard disk's sequential rate, and 6 MiB 86%.

Four requests at once also broke priorities on an idle disk: each job keeps two requests waiting, so the lower priorities
filled the other places, and critical repair got 40% of the disk. With two it gets 67%.

## What the simulation missed

On `haystore dev`, at 500 reads/s over eight nodes, the loaded site had not finished its conversions after 20 s. Every read came from the page cache,
so the controller had no latency to go by, fell back on its least delay, and by our reading of it offered 5% of the
disk to protect reads that never touched it. Now, if at most 1% of the operations are reads that reach the disk, a request may take
4 ms, which is a fifth of the link round trip that an append pays anyway. The gain of this change was not measured by itself.

## Capped disks

On separate machines capped at 150 IOPS the controller failed: beside a conversion, read p99 at 70% load went from 22 to
55, 21 to 99 and 22 to 69 ms. Such a disk completes a request in 0.3 ms until its cap is reached, so a share of the time
meant hundreds of requests a second. The scheduler now also spaces requests once reads stall.

| version | quiet, then with jobs, in ms | jobs write per disk |
|---|---|---|
| 15 requests a second after a stall, conversion | 25 to 23, 24 to 31, 23 to 32, 22 to 18, 26 to 30, 34 to 26, 21 to 38 | 3 to 6 MB/s |
| the same, compaction; the busiest disk serves 135 reads/s | 40 to 144, 78 to 117, 60 to 120 | 4 to 6 MB/s |
| 4 a second if the disk is otherwise fast | 48 to 109 (compaction), 23 to 29, 23 to 26, 30 to 38 | 1.0 to 1.8 MB/s |
| and windows of 256 KiB, with pauses between pulls | 34 to 30 (compaction), 46 to 30, 34 to 22, 25 to 27 | 0.9 to 1.7 MB/s |

The last step was a guess, that 36 MiB in one burst delays reads on the coordinator's network. The runs alternated and agree
with it, but the quiet p99 alone varies by a factor of two. One run had 1.9% failed reads, while machines were being added
to the network and the other site restarted; it did not recur, and its cause was not established.

With a threshold of 0.2% alone, one slow read was enough under a light load: the audit found scrubbing and conversion on
SSDs at 1 MB/s, and its recovery rounds at 109 s instead of 6 to 9. Ten slow reads are now tolerated. On capped disks that gave
28 to 27, 32 to 34 and 35 to 31 ms; tolerating them only below 50 reads/s gave 25 to 34, 24 to 23 and 40 to 26 ms. Before
it, six runs gave 36 to 24, 50 to 26, 25 to 35, 18 to 17, 26 to 21 and 21 to 29 ms.

The price: an SSD whose reads exceed 10 ms looks the same. At 85% load the simulated one gives jobs 8 MB/s instead of 39.

## Larger requests

A request of 768 KiB takes a hard disk 1.4 times as long as one of 256 KiB. In the simulation at 70% load:

| request duration, as a multiple of the slack | least size | p99 ratio | jobs transfer | p99 ratio of replicas in `HardDiskPacing` |
|---|---|---|---|---|
| 0.75 (before) | 256 KiB | 1.04 | 3.8 MB/s | 1.16, 1.12, 1.08 |
| 1.75 | 768 KiB | 1.09 | 12.3 MB/s | 1.31, 1.24 (volumes of 64 MiB) |
| 1 | 768 KiB | 1.06 | 8.1 MB/s | 1.21, 1.20, 1.20 |
| 1 | 512 KiB | 1.04 | 5.7 MB/s | 1.27, 1.16, 1.33 |
| 0.8 | 768 KiB | 1.04 | 7.2 MB/s | 1.25, 1.16, 1.29 |

The single queue of the simulation promised too much. Replicas use each other's idle time, so their p99 is low and rises
with every percent of disk time that jobs take. Refusing a replica's read during a background request (203214e, removed in
5b4dc36) made no measurable difference.

A last variant kept the least size at 256 KiB on hard disks. Replicas then had ratios of 1.08 and 1.08, and stripes 0.98,
0.98 and 1.23, at half the bytes per second. So the larger requests are what costs replicas the target of 1.2.
The least size of 768 KiB and the spacing were therefore kept only for rate-limited disks. Three more runs of that code gave
1.10, 1.40 and 1.19 for replicas, so this explanation is at best incomplete, and the target is still missed in some runs.

In two of about twenty runs of `HardDiskPacing` with this round's code, the replicas were overloaded at 70% load before any job
ran, with a p99 above 1 s. In the one where it was recorded, a disk was 100% busy. An uneven preload is suspected, not established.

## Cost and limits

Reporting one foreground read takes about 100 ns on a busy shared machine: four atomic instructions and two clock readings.
