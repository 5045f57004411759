# Flash for images

## Problem

The read p99 is set by the share of image reads that take a seek. Under [the first flash tier](flash-tier.md), images left with the clips: after 4.5 days at 0.5 PB a day,
and after a week even if flash was empty. Images are 95% of the reads and 42% of the bytes.

Two age curves are used below. *Steep* is (age + 0.5 days)^-1.5. *f4* is the mean of two curves whose rates fall 510 and 590 times in a year.

## Design

| choice | alternative | reason |
|---|---|---|
| the class is the mean size of the stored needles | a field in the volume's record | no format change and no migration; it holds for old volumes, in both sites and after a rebuild |
| clips leave first, at any age | clips stay for about a day | 88 against 80 requests/s in the model below |
| data fragments on flash, parity on hard disks | two replicas on flash | 21 days instead of 11, with the existing jobs and nothing to invalidate |
| convert only when a disk needs space, or at `convert_after` | convert at sealing | a site with spare flash writes less, and drops more deleted needles |
| a fragment is demoted alone | all four at once | each disk frees exactly what it needs, and the job is a plain copy |
| the tier is where most data shards are | a stored tier | a repair that had to use the other tier corrects itself at the next rewrite |
| three thresholds: demote at 25% free, urgently at 12.5%, no new fragments at 6.25% | two | with two, a disk that waits for the end of a peak has no room for fragments, and the youngest images go to hard disks |
| an image replica counts as half its size towards a disk's excess | its size | its fragments need the other half, which old fragments must free meanwhile |

## What each step gains

The shares come from a simulation of objects' lifetimes at 0.5 PB a day. The rates are the highest requests/s per hard disk at which the real disk queue, on the emulator's drive model, keeps
the image p99 in the disk within 23.5 ms (steep) or 38.5 ms (f4). One seed; the resolution is 5%, or 2.5. Each row adds to the one above.

| | % of image reads on hard disks: steep; f4 | rate: steep; f4 |
|---|---|---|
| before, with erasure by rewrite | 30; 75 | none; 18 |
| one verification per cycle instead | 30; 75 | 18; 28 |
| clips first | 20; 70 | 38; 30 |
| data fragments on flash | 14; 65 | 75; 35 |
| [yielding to the peak](peak-yielding.md), **as built** | 14; 65 | 88; 38 |
| a prefilled read cache, not built | 11.4; 55 | 120; 48 |

Yielding without the two flash steps gives 22; 30. Clips pay: 80% of their reads reach hard disks instead of 30% (f4: 93% instead of 75%).

The lifetime simulation runs the real demoter, planner and placement. It gives 14.1% for images, 80% for clips and 0.23 drive writes a day; at 1.5 PB a day, 24%, 96% and 0.61.
Two days after a rack has lost its flash disks, the images' share is 13.8%, against 13.2% before.

## On the aged benchmark

These are single days, from before purges yielded and before [the fix of the peak's mean](peak-yielding.md#what-failed). The benchmark then also sent up to three times too many deletes to old stripes.
[aged-fleet](../../measurements/aged-fleet.md) has the baselines. Latencies are p99s in ms.

| curve, rate | image | off-peak | cold image | % of reads on hard disks | disks busy |
|---|---|---|---|---|---|
| steep, 100 | 33.7 | 29.2 | 48.5 | 17.7 | 45% |
| steep, 50 | 28.5 | 28.9 | 42.9 | | 25% |
| steep, 50, a dead flash disk | 36.3, no failed request | | | | |
| f4, 40 | 49.3 | 40.8 | | 63 | 60% |

At 100, clips had 304 and uploads 49, and flash took 0.2 drive writes a day. The shares match the simulation, but the limits of 25 and 40 ms are missed. The model's disk is 26% busy at 100,
so background work still ran in the peak. It also breaks the limit off-peak, where it runs at full speed, which the model's rates ignore.

With both changes and the corrected benchmark, at `3fe6475f`, the latencies did not improve. These are single days too, of two clusters side by side, with dispatch lags of 2 to 3 ms. No request failed.

| curve, rate | image | off-peak | p99.9 | cold image | clip | upload | % on hard disks | disks busy | drive writes |
|---|---|---|---|---|---|---|---|---|---|
| steep, 100 | 33.6 | 30.9 | 54.9 | 49.8 | 334 | 52 | 16.9 | 41% | 0.22 |
| steep, 50, the next day | 31.7 | 27.7 | 50.8 | 41.9 | 268 | 52 | 18.1 | 36% | 0.18 |
| f4, 40 | 49.8 | 41.8 | 74.7 | 55.7 | 360 | 59 | 64.4 | 48% | 0.23 |

So no gain from yielding has been shown on a running cluster. Two causes are likely, and neither has been traced. The benchmark's `erase_deadline` lets a purge wait for only 2.5 s of a peak of 10.
And a day at 50 after one at 100 stays near the mean, so it has no peak. The next step is a trace of what the hard disks do during the slowest reads.

## The read cache

Part of the flash keeps images by age, and the rest is a cache that admits on the second read, reads on flash included. The table has the best of four splits, in % of image reads on hard disks.
Sigma is that of the log-normal popularity.

| | by age alone | sigma 1 | 1.5 | 2 |
|---|---|---|---|---|
| steep | 13.9 | 13.4 | 11.4 | 8.6 |
| f4, faster curve | 65 | 65 | 59 | 48 |
| f4, slower curve | 63 | 60 | 50 | 38 |

A cache that only misses fill loses on the steep curve (15 to 33%). So the cache is an addition to the stripes, and no replacement. It ties at sigma 1 and wins from 1.5 on, and nobody has measured Mipic's sigma.
It was not built at first, because it is a stored format and part of every proof of erasure. [flash-cache](flash-cache.md) has the one that was built later.

## What failed

- **A demoted fragment had the job limit of a move,** which is half that of a stripe. Rewrites then held all slots of the large nodes, the fragments went to the small ones, and those were 100% full in a site that was not.
  Jobs waited for 580 hours. With the stripes' limit: 16 hours, and 96%.
- **The benchmark made its data cold with `admin convert`,** which now keeps it on flash. It adds the flash disks afterwards instead.

## Clips on hard disks

An overdue clip is finished in one request. Its deadline trades the clips' p99 against the images'. The model gives these, in ms for images; clips:

| deadline in seek times | steep at 100 requests/s | f4 at 40 | 25% cold at 100 |
|---|---|---|---|
| 16, as before | 24.2; 178 | 39.4; 234 | 33.0; 212 |
| **10** | 24.3; 164 | 39.8; 183 | 33.2; 166 |
| 8 | 24.4; 152 | 40.2; 166 | 33.3; 146 |
| 4 | 25.0; 125 | 41.6; 135 | 33.6; 114 |
| 0, which is no priority | 28.4; 95 | 46.1; 90 | 34.8; 73 |
| 16, with pieces that grow by 1 MiB at each interruption | 24.6; 171 | 39.5; 213 | 33.1; 180 |
