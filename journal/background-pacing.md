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

## Cost and limits

Reporting one foreground read takes about 100 ns on a busy shared machine: four atomic instructions and two clock readings.

The hard disk gives a job only 3.6 MB/s at 70% load, because the model charges a seek for each small request.

The scheduler does not see processor or network contention; `max_share` is the only bound on those. The p99 ratio has
not been measured on real disks: the only machine at hand had a load average above 100 on 32 cores.
