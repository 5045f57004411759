# Background work yields to the peak

## Problem

The [disk queue](disk-queue.md) gives background work the lowest priority, but an image still waits for the piece, the seek or the sync that is under way.
On the modelled disk that costs a sixth of the rate within 25 ms: 75 requests/s instead of 88. Nearly all of that work has days of slack.

## Design

| choice | alternative | reason |
|---|---|---|
| defer the start of work | slow it down in the disk queue | A paused job holds memory, slots and space on six nodes, and meets its stall timeouts. A job takes minutes, and a peak hours. |
| compare the latency with its own daily mean | with a target | With the f4 curve an idle disk already misses 25 ms, so work would always wait, and then run at its deadlines, in the peak too. |
| the sum of the reads' latencies per second | their mean or p99 | The mean is one seek at any moderate load. The sum also counts how many reads the work would delay. |
| one decision for the site | one for each disk | A job may choose among all disks, so it would always find six that look quiet for a second. |

The alternatives were rejected on paper. The mean is not stored, so a leader that is elected during a peak does not yield until the next one.

## Result

In the lifetime simulation with a peak of eight hours a day, 10 of 5,188 jobs started in a peak, and every target held. With an endless peak, the erase deadline holds too,
and 13.3% of the image reads reach hard disks. [flash-for-images](flash-for-images.md#what-each-step-gains) has the rates.

## What failed

The mean first included time without any read. After a benchmark's load phase, a whole day would then count as a peak, and the work would use up its slack before the real one.
Such time is now left out.
