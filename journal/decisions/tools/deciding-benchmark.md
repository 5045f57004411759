# An aged benchmark that can rank two builds

## Problem

[The aged benchmark](../../measurements/aged-fleet.md) gave `6e95e61a` an image read p99 of 26.0 ms at 21 requests/s per disk, and 30 to 32 at 100. It could not show a remedy:

- It gave five years of data the flash of 1,500 servers, which can store only 14 months.
- A purge could wait for 2.5 s of a 10 s peak; in the fleet it can wait for a day, against four hours. Each peak completed 15 to 25 purges.
- No old object was popular, and no read followed its ID, so neither a read cache nor different images on each site's flash could gain.
- Identical peaks differed by 2 ms, and a busy host turned 31 ms into 281 without any mark.

## Choices

| question | rejected | chosen |
|---|---|---|
| flash of 4,100 servers | Larger flash disks need 2.7 times the load. Fewer uploads per disk would change a second thing. | The age curve is stretched, so the profile shares the loaded cluster. |
| a purge's allowance | The default deadline, scaled, needs 24 days of deletes before the first day: 13% garbage. A new setting would not exist in older builds. | A deadline of 7.5 days, whose thirtieth outlasts the peak. The last 6 days of the load have deletes. |
| the backlog of purges | The oldest delete needs 450 s to reach that deadline. | also a least number of purges a day |
| popular old images | A log-normal popularity among the 13,900 cold objects would let a tenth of the flash serve about 70% of their reads. | A quarter of the cold images stand for as many of the fleet's most popular ones. The rest are read in turn. |
| routing by ID | The cold objects lie in too few volumes to load half of a site's disks evenly. | Only the objects that flash may hold are routed, by their volume's site. |
| the mean that defines a peak | It is not scaled, and only a new leader resets it. | Profiles run by rising load, and the report counts the purges at the peak. |

## SeaweedFS 4.18

| attempt | result |
|---|---|
| `-port.grpc` 100 above the port | Reads of a stripe dial 10,000 above, and fail. |
| one `ec.encode` of the cold volumes | About 85% of each server's shards went to one of its two disks. |
| eight of them | The disks were even, but two servers got twice their share. One command failed in its balancing, and the shell exited with 0. |
| `ec.encode -sourceDiskType=ssd -diskType=hdd` | It reported success, and left all 14 shards on the flash disk. That would have looked like a very fast peer. |
| `volume.tier.move` | 10 s for a volume, and no way to name the volumes |
| **`volume.move` in parallel shells, with one plain copy** | It works, and is the best case for SeaweedFS: one seek, no hop, and a third of haystore's writes. |

## Baseline

One run of `6005873a`'s benchmark, on 32 vCPUs that waited 59 s in 746 for their host. The three systems were loaded together, and then ran these days in order, with their peaks 20 s apart.
**Each row is one day.** `0113dcd5` sends a read's hedge when it is due. Latencies are p99s in ms, and pairs are the peak and off-peak. A time limit cut off the missing rows.

| profile, rate | system | image | % above the limit | clip | upload | dispatch lag | % on hard disks | purges: peak; day | TB a year |
|---|---|---|---|---|---|---|---|---|---|
| steep 21 | `6e95e61a` | 24.0; 26.0 | 0.85; 1.23 | 143 | 40 | 0.9; 0.9 | 19.2 | 4; 50 | 388 |
| | `0113dcd5` | 24.0; 26.6 | 0.79; 1.30 | 101 | 53 | 0.8; 0.8 | 17.4 | 0; 42 | 398 |
| | SeaweedFS | 25.1; 25.1 | 1.06; 1.02 | 123 | 22 | 1.1; 0.9 | 19.6 | | 258 |
| steep 40 | `6e95e61a` | 24.2; 26.6 | 0.78; 1.29 | 179 | 45 | 1.2; 1.1 | 16.2 | 2; 43 | 452 |
| | `0113dcd5` | 24.1; 27.3 | 0.81; 1.48 | 128 | 47 | 1.2; 1.1 | 16.1 | 1; 47 | 424 |
| | SeaweedFS | 27.5; 25.9 | 1.53; 1.18 | 152 | 71 | 1.2; 1.5 | 17.9 | | 295 |
| steep-4100 100 | `6e95e61a` | 22.8; 23.8 | 0.61; 0.78 | 169 | 41 | 1.8; 1.7 | 8.7 | 0; 39 | 427 |
| | `0113dcd5` | 23.9; 24.2 | 0.74; 0.85 | 143 | 45 | 2.3; 1.7 | 9.8 | 1; 41 | 493 |
| | SeaweedFS | 26.9; 24.1 | 1.30; 0.84 | 190 | 28 | 2.0; 1.5 | 10.4 | | 346 |
| f4 21 | `6e95e61a` | 33.8; 36.6 | 0.25; 0.64 | 216 | 52 | 1.0; 0.9 | 61.0 | 0; 56 | 505 |
| | `0113dcd5` | 35.6; 36.9 | 0.45; 0.62 | 178 | 37 | 1.2; 0.8 | 64.0 | 0; 57 | 434 |
| | SeaweedFS | 38.5; 38.4 | 0.88; 0.91 | 210 | 28 | 1.2; 1.0 | 62.9 | | 432 |
| steep 100 | `6e95e61a` | 28.2; 26.5 | 1.54; 1.31 | 228 | 44 | 1.8; 1.6 | 15.0 | 0; 35 | 419 |
| | `0113dcd5` | 29.4; 28.1 | 1.78; 1.68 | 185 | 45 | 2.2; 2.1 | 16.9 | 0; 43 | 446 |
| | SeaweedFS, rejected | 64.6; 46.3 | 8.26; 4.71 | 282 | 68 | 4.3; 3.7 | 17.5 | | 401 |
| f4-4100 40 | `6e95e61a` | 42.4; 37.6 | 1.30; 0.68 | 268 | 44 | 2.3; 2.3 | 50.1 | 2; 35 | 542 |
| | `0113dcd5` | 40.9; 38.8 | 1.10; 0.86 | 206 | 44 | 2.3; 2.4 | 53.5 | 0; 48 | 532 |
| | SeaweedFS, rejected | 92.7; 44.5 | 6.93; 1.41 | 250 | 132 | 3.5; 2.3 | 51.3 | | 340 |
| steep+popular+routed 100 | `6e95e61a`, rejected | 28.7; 28.2 | 1.78; 1.63 | 193 | 41 | 3.3; 3.0 | 14.8 | 0; 48 | 535 |
| | `0113dcd5` | 28.7; 27.9 | 1.77; 1.64 | 214 | 53 | 2.7; 2.9 | 16.1 | 0; 34 | 547 |
| steep dark site 43 | `6e95e61a`; `0113dcd5` | 26.7; 26.2 | 0.07; 0.02 | 219; 156 | | 1.7; 2.0 | 18.1; 17.4 | 9; 6 | |
| f4 dark site 43 | `6e95e61a` | 45.9 | 0.70 | 223 | | 1.8 | 62.3 | 8 | |

No request of haystore failed; two reads of SeaweedFS did.

- **The lower latencies and transfer are a correction of the benchmark, and no gain of the product.**
- Up to 40, the steep curve now misses only off-peak, where all background work runs.
- One day does not separate the two builds. The later one sends 1 to 3 points more of its reads to hard disks from the third day on, which may be its hedged decodes.
- The two options change nothing for builds that use neither, as expected.
- The transfer at 100 varies from 419 to 547 TB a year, with the scrubs that fall due in the day.
- SeaweedFS's days overran while its moves ended, so its later peaks probably met the others'. Its two rejected rows say nothing about it.
