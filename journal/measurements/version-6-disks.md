# Hard disks under cluster version 6

## The flash cache and routing

Five clusters ran one after another on 32 vCPUs (AMD EPYC), all driven by the `haystore-lab` of `2fb3445a`. That build has the flash cache and routing, and `49531ac5` has neither.
**Each cluster was loaded once, and each row is a single run.** The host was busy during the first three clusters, so their latencies are probably too high, by unequal amounts.

| cluster | wall time, s | vCPUs' wait for the host, s |
|---|---|---|
| aged, `2fb3445a` | 503 | 564 |
| aged, `49531ac5` | 531 | 807 |
| flash, `2fb3445a`, three write replicas (its default) | 264 | 510 |
| flash, `49531ac5`, two | 235 | 4 |
| flash, `2fb3445a`, two | 233 | 9 |

```sh
compare="sudo unshare -m haystore-lab compare production --haystore BINARY --dir /dev/shm --repeats 1 --attempts 1"
steep=aged-steep+popular+routed@100 fleet=aged-steep-4100+popular+routed@150
$compare --image-days 48 --aging-reads 14 --profiles $steep,$steep,$fleet,$fleet
$compare --profiles flash-25ms,flash-40ms@110    # for two replicas: --haystore-arg=--set=directory.write_replicas_per_site=2
```

### The aged fleet

Each cluster ran four days of 60 s in this order, with `+popular+routed`. Latencies are p99s in ms, and pairs are the peak and off-peak. A day with a dispatch lag above 3 ms is *rejected*, and its latencies do not count.

| profile, rate | build, day | image | % above 25 ms | clip | upload | dispatch lag | % on hard disks: reads; images | TB a year |
|---|---|---|---|---|---|---|---|---|
| steep 100 | `2fb3445a`, 1 | 26.4; 24.2 | 1.26; 0.81 | 211; 149 | 41.7; 41.2 | 1.2; 0.8 | 13.1; 12.7 | 352 |
| | `2fb3445a`, 2 | 30.6; 24.4 | 2.23; 0.85 | 230; 162 | 41.2; 39.2 | 1.7; 1.0 | 14.2; 11.9 | 531 |
| | `49531ac5`, 1 | 30.4; 26.5 | 2.25; 1.31 | 238; 194 | 52.5; 52.7 | 2.4; 1.3 | 17.2; 15.0 | 414 |
| | `49531ac5`, 2, rejected | 36.5; 27.6 | 3.81; 1.61 | 314; 265 | 71.7; 51.7 | 3.2; 2.1 | 18.8; 14.6 | 567 |
| steep-4100 150 | `2fb3445a`, 3 | 22.6; 22.0 | 0.62; 0.48 | 157; 176 | 46.8; 46.7 | 1.6; 1.1 | 6.9; 6.4 | 425 |
| | `2fb3445a`, 4, rejected | 22.3; 42.1 | 0.56; 4.10 | 224; 387 | 48.6; 155 | 1.7; 9.3 | 6.5; 5.8 | 642 |
| | `49531ac5`, 3 | 28.1; 25.3 | 1.43; 1.05 | 234; 212 | 46.2; 43.6 | 2.7; 1.9 | 10.0; 8.1 | 591 |
| | `49531ac5`, 4, rejected | 44.9; 25.5 | 5.76; 1.08 | 360; 207 | 160; 60.3 | 14.4; 2.6 | 9.5; 8.3 | 582 |

The shares on hard disks are the peak's: all reads as the emulator saw them, and images by the stores' count. No request failed.

| backlog, days 1 to 4 | `2fb3445a` | `49531ac5` |
|---|---|---|
| % of flash used at the end | 68.3, 65.0, 66.9, 65.6 | 82.2 (limit 79), 75.6, 72.2, 71.5 |
| purges a day | 52, 74, 81, 69 | 44, 54, 64, 70 |
| purges at the peak | 6, 10, 1, 1 | 3, 6, 9, 0 |
| oldest unerased delete, % of the deadline | 64, 78, 62, 76 | 71, 46, 60, 74 |
| MB/s per disk scrubbed or written | 6.1, 10.0, 6.8, 11.0 | 6.7, 9.1, 8.3, 9.5 |
| flash drive writes per day | 0.32, 0.26, 0.31, 0.38 | 0.24, 0.21, 0.26, 0.24 |

- **With the flash of 4,100 servers, 150 met every target on the one day that counts.** The next day's peak agrees, but its off-peak was rejected. `49531ac5` missed on its one accepted day.
- **`aged-steep` at 100 misses 25 ms at the peak on both days,** and meets it off-peak. Those peaks completed 6 and 10 purges, against 0 in [the baseline](../decisions/tools/deciding-benchmark.md#baseline) at 100. Whether the purges cause the miss was not examined.
- The transfer at 100 was within 550 TB a year on both days. `2fb3445a` left no backlog.
- The share of images on hard disks fell by 2 to 3 points. The gain in latency is less certain: `49531ac5` met a busier host, and the baseline's builds had 28.2 to 29.4 ms at 100.

### Flash profiles

`flash-25ms` at 21 and then `flash-40ms` at 110 ran on the same cluster, each for 60 s after a warmup of 15 s. Latencies are p99s in ms. No request failed.
Failed volumes are the increase of the nodes' `closed_volumes_total{reason="failed"}`, sampled about every 4 s. Free flash is that of the fullest disk, by `statvfs` about every second. Both include the warmup and the deferred writes.
Wear is flash bytes written per byte stored, counted against four copies in every row, so three replicas would raise it by up to half.

| profile | build, write replicas | image | % above the limit | clip | upload | dispatch lag | volumes failed | least free flash, % | wear | % disk time | MB deferred |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `flash-25ms` | `49531ac5`, 2 | 25.6 | 1.14 | 145 | 47.9 | 0.9 | 0 | 22 | 1.22 | 21 | 135 |
| | `2fb3445a`, 2 | 26.2 | 1.28 | 128 | 42.9 | 0.9 | 0 | 15 | 1.54 | 21 | 0 |
| | `2fb3445a`, 3, busy host | 34.6 | 3.00 | 189 | 159 | 1.0 | 0, and 69 in the load | 30 | 0.23 | 32 | 0 |
| `flash-40ms` | `49531ac5`, 2 | 44.4 | 1.59 | 335 | 71.6 | 2.4 | 122 | 1.0 | 1.33 | 80 | 3,774 |
| | `2fb3445a`, 2 | 41.0 | 1.11 | 337 | 60.6 | 2.6 | 42 | 1.0 | 1.47 | 70 | 1,201 |
| | `2fb3445a`, 3, busy host | 60.5 | 2.95 | 360 | 219 | 2.9 | 55 | 1.0 | 1.53 | 82 | 4,423 (limit 3,941) |

- **Every row misses its limit for image reads,** those with two replicas by 0.6 to 4.4 ms. Uploads miss 70 ms with three replicas, and in `49531ac5` at 110.
- **Demotion still falls behind at 110.** With two replicas, a third as many volumes failed as before. In samples 8 s apart, the fullest disk was at 1% once instead of seven times, and then had 3 to 8% free.
- **The rows with three replicas do not measure the third replica's cost.** That cluster had 69 failed volumes by the end of its load, where the others had none. In `flash-25ms`, a wear of 0.23 and the higher disk time
  suggest that most uploads went to hard disks. A second run repeated that, and [found the cause](../decisions/store/seal-requests.md).

## Seal requests

[These changes](../decisions/store/seal-requests.md) were measured in the same way, with `--max-dispatch-lag 0`. **Each row is one run,** and a dispatch lag above 3 ms would normally reject it.
*Requests* has the seal requests without the term for the last second's uploads, *rate* adds the flash tier's rate of rewrites, and `75364012` has every change.

| build, write replicas | profile, s | image | % above the limit | clip | upload | dispatch lag | volumes failed: load; run | open replicas per node on hard disks | least free flash, % | wear | % disk time |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `c05bcf98`, 2 | `flash-25ms`, 60 | 26.0 | 1.21 | 114 | 42.2 | 0.8 | 0; 0 | 0 | 23 | 1.14 | 19.2 |
| `c05bcf98`, 3 | | 37.8 | 3.49 | 196 | 203 | 0.9 | 104; 0 | 23 | 35 | 0.16 | 34.7 |
| requests, 3 | `flash-25ms`, 40 | 26.0 | 1.25 | 134 | 44.8 | 0.8 | 43; 0 | 0 | 23 | 1.56 | 21.3 |
| `75364012`, 3 | | 26.5 | 1.39 | 138 | 40.4 | 0.9 | 0; 0 | 0 | 22 | 1.71 | 22.3 |
| `c05bcf98`, 2 | `flash-40ms` at 110, 60 | 40.7 | 1.08 | 295 | 63.2 | 2.8 | 0; 42 | 0 | 0 | 1.47 | 71.4 |
| `c05bcf98`, 3 | | 56.2 | 2.93 | 414 | 180 | 3.2 | 104; 58 | 14 to 22 | 0 | 1.44 | 87.6 |
| requests, 3 | `flash-40ms` at 110, 40 | 48.7 | 2.00 | 354 | 182 | 3.1 | 43; 0 | up to 5 | 2 | 1.56 | 82.1 |
| rate, 3 | | 43.7 | 1.46 | 309 | 56.6 | 2.9 | 24; 0 | 0 | 5 | 1.84 | 79.1 |
| `75364012`, 3 | | 44.3 | 1.55 | 341 | 62.6 | 3.7 | 0; 0 | 0 | 6 | 1.95 | 75.9 |

The vCPUs waited for their host for 145 s in 487 with `c05bcf98`, 983 s in 678 with *requests* and *rate*, and 159 s in 705 with `75364012`. No request failed.

- **Three write replicas are now safe on flash.** They wear it a third to a half more than two, which is far within one drive write a day. Without slow stores they gain nothing.
- **Image reads still miss both limits,** by 1.5 and 4.3 ms. A quarter of these profiles' reads are cold, whatever flash holds, and scrubbing never yields. Two replicas miss by 1.0 and 0.7.
  The third costs CPU time on the one machine, which the dispatch lag shows. That this explains the difference at 110 is a guess.

### What the slowest reads wait for

`aged-steep+popular+routed` at 100, with `--image-days 48 --aging-reads 14`. Pairs are the peak and off-peak of the first day.

| build | image p99 | % above 25 ms | % of images on hard disks | % of flash with image fragments | dispatch lag | % of flash used at the end |
|---|---|---|---|---|---|---|
| requests | 28.4; 25.1 | 1.77; 1.02 | 13.3; 12.3 | 29 | 2.1; 1.8 | 69.9 |
| `75364012` | 25.9; 23.3 | 1.19; 0.65 | 11.3; 10.4 | 58 | 1.7; 0.9 | 79.6 (limit 79) |

The first run's host was much busier, so the shares are better evidence than the latencies. A temporary build traced the disks. The next table has the % of all image reads that took a store over 23.5 ms,
by what else their disk did meanwhile. The second row includes the second day's peak, whose own report a time limit cut off.

| build, phase | other images, or ranges of clips | whole clips | purges | scrubs | demotions | write-back and journal | nothing |
|---|---|---|---|---|---|---|---|
| requests, peak | **1.09** | 0.16 | 0.04 | 0 | 0 | 0.04 | 0.07 |
| `75364012`, two peaks | **0.71** | 0.16 | under 0.02 | 0.06 | 0.20 | 0.13 | 0.05 |
| requests, off-peak | 0.36 | 0.05 | 0.08 | 0.11 | 0 | 0.07 | 0.11 |
| `75364012`, off-peak | 0.26 | 0.04 | 0.03 | 0.08 | 0.06 | 0.06 | 0.08 |

- **Purges were the wrong suspect.** Most slow reads wait for another client's read, which only a smaller share on hard disks removes. Of the 10.4%, 7.0 points are older than the loaded days.
- A store adds 0.7 ms to the drive's time. The clients' share above 25 ms equals the stores' share above 22.2 to 22.4 ms, so the rest of the path adds about 2.7.
- At the end of that day, flash had 19% free and 10% that could leave, and demotion then ran in the next peak. Probably the whole day counted as a peak, because the load's reads from untimed disks had lowered the directory's mean.
  That would also explain the purges at earlier peaks. The benchmark now restarts the directories after the load. Two runs on three saturated cores neither confirmed nor refuted the cause.

### After a holder's death, and without the options

Three clusters of `58b37305`'s store ran side by side on ten vCPUs each, with [the workload of a holder's death](../decisions/store/background-seeks.md#after-a-holders-death). No read failed.
The cold reads' p99s were 50, 44 and 49 ms when healthy, 63, 68 and 72 in the 5 s after the kill, and 63, 65 and 59 during the repair. **That meets the target of twice the healthy p99.** Nothing in that path has changed:
on three cores, a trace put most slow reads within 0.3 s of the kill, while the disks were as fast as before. So the earlier 133 ms were probably a wait for the CPU.

One day of `aged-steep` at 40 followed. The vCPUs waited 1,149 s in 412 for their host, and the dispatch lag of 3.0 and 4.8 ms rejects its image p99s of 29.3 and 34.0.
At its peak 18.7% of the images reached hard disks, against about 16% before, which the next runs examine.

## Beside version 5 and SeaweedFS

`589dc17b`, `6e95e61a` and conda-forge's SeaweedFS 4.18 ran **concurrently** on 32 vCPUs, which waited 938 s in 579 for their host. The `haystore-lab` of `589dc17b` drove all three.
They were loaded together, and began their days 20 s apart. SeaweedFS's days took 73 to 106 s, so its peaks may have met the others'. It cannot run a dark site.

```sh
compare="sudo unshare -m haystore-lab compare production --dir /dev/shm --repeats 1 --max-dispatch-lag 0 --base-port PORT --start-file FILE"
days=aged-steep@40,aged-steep@40,aged-steep@40
$compare --haystore BINARY --profiles $days,aged-steep-dark-site,aged-f4-dark-site
$compare --systems seaweedfs --seaweedfs weed/bin/weed --profiles $days
```

**Each row is one day.** Latencies are p99s in ms, and pairs are the peak and off-peak. A dispatch lag above 3 ms in either phase rejects the day's latencies.

| `aged-steep` at 40 | day | image | % above 25 ms | clip | upload | dispatch lag | % on hard disks: reads; images | TB a year | % of flash used: before the peak; at the end |
|---|---|---|---|---|---|---|---|---|---|
| `589dc17b` | 1 | 26.7; 28.4 | 1.46; 1.72 | 157; 196 | 47.5; 47.5 | 1.6; 1.9 | 22.0; **21.4** | 428 | 68.6; 72.2 |
| | 2 | 25.7; 25.7 | 1.19; 1.20 | 178; 174 | 40.4; 38.9 | 1.7; 1.2 | 18.3; **17.7** | 438 | 69.6; 71.7 |
| | 3, rejected | 402; 147 | 9.59; 7.78 | 587; 604 | 497; 350 | 78.7; 45.5 | 17.2; 15.0 | 413 | 72.3; 72.5 |
| `6e95e61a` | 1 | 24.3; 29.0 | 0.75; 1.84 | 141; 164 | 51.5; 136 | 1.4; 2.4 | 16.2; 15.9 | 372 | 67.9; 71.3 |
| | 2, rejected | 24.9; 91.9 | 0.97; 6.00 | 138; 359 | 45.7; 185 | 1.5; 15.3 | 15.8; 14.7 | 446 | 71.4; 73.1 |
| | 3, rejected | 44.8; 27.6 | 3.25; 1.61 | 234; 214 | 89.0; 78.1 | 7.8; 3.0 | 15.9; 15.3 | 441 | 72.8; 70.4 |
| SeaweedFS | 1 | 28.0; 27.7 | 1.57; 1.60 | 190; 182 | 27.6; 85.4 | 1.7; 2.4 | 18.7 | 541 | |
| | 2, rejected | 37.5; 31.4 | 3.97; 2.33 | 186; 197 | 76.0; 159 | 3.7; 2.9 | 19.3 | 294 | |
| | 3, rejected | 30.1; 26.2 | 1.95; 1.30 | 164; 171 | 59.6; 49.5 | 3.02; 2.7 | 17.3 | 290 | |

| dark site at 43, limit 50 ms | build | image | % above 50 ms | clip | dispatch lag | % on hard disks: reads; images |
|---|---|---|---|---|---|---|
| `aged-steep-dark-site` | `589dc17b` | 26.1 | 0.02 | 138 | 2.9 | 17.6; 15.2 |
| | `6e95e61a` | 24.7 | 0.03 | 196 | 1.7 | 18.0; 14.8 |
| `aged-f4-dark-site` | `589dc17b` | 44.7 | 0.54 | 261 | 2.5 | 61.7; 61.6 |
| | `6e95e61a` | 46.9 | 0.75 | 292 | 1.5 | 61.5; 63.3 |

No request of haystore failed. One of SeaweedFS failed off-peak on its first day; its logged failures were deletes with status 500.

- **Both dark-site profiles meet every target.**
- **No system met 25 ms over a whole day at 40.**

### The share on hard disks after a load

To explain the first day's 21.4%, three clusters of `589dc17b` ran five days of `aged-steep` at 40 in the same way. The vCPUs waited 1,142 s in 613. No request failed.

| setting, load time | day | image | % above 25 ms | clip | upload | dispatch lag | % of images on hard disks | TB a year | oldest unerased delete, % of the deadline |
|---|---|---|---|---|---|---|---|---|---|
| defaults, 247 s | 1 | 25.2; 26.1 | 1.05; 1.30 | 140; 201 | 40.9; 45.5 | 1.4; 1.6 | 18.0 | 479 | 57 |
| | 2 | 24.4; 25.5 | 0.79; 1.12 | 147; 168 | 50.2; 43.4 | 1.9; 2.2 | 15.7 | 377 | 71 |
| | 3 | 24.6; 25.4 | 0.87; 1.07 | 144; 191 | 48.6; 40.4 | 1.9; 1.5 | 14.6 | 431 | 85 |
| | 4 | 25.1; 27.6 | 1.04; 1.62 | 225; 162 | 50.3; 103 | 2.3; 2.98 | 14.1 | 416 | 83 |
| | 5, rejected | 24.8; 174 | 0.93; 9.57 | 180; 949 | 63.8; 191 | 2.5; 27.1 | 13.9 | 447 | 86 |
| `directory.write_replicas_per_site=2`, 204 s | 1 | 27.5; 26.5 | 1.81; 1.46 | 227; 205 | 45.3; 38.8 | 1.9; 1.6 | 22.7 | 499 | 67 |
| | 2 | 25.3; 27.5 | 1.08; 1.64 | 169; 177 | 39.8; 48.2 | 1.5; 2.3 | 18.1 | 412 | 67 |
| | 3 | 25.0; 26.9 | 1.01; 1.50 | 159; 171 | 43.3; 49.4 | 1.6; 2.3 | 16.1 | 423 | 80 |
| | 4, rejected | 24.5; 27.3 | 0.84; 1.53 | 198; 214 | 43.0; 51.3 | 1.3; 3.6 | 14.9 | 464 | 87 |
| | 5, rejected | 35.1; 243 | 2.85; 12.9 | 276; 1,254 | 70.9; 520 | 7.5; 49.7 | 14.4 | 432 | 72 |
| `store.flash_cache_share=0`, 225 s | 1 | 28.0; 27.8 | 1.75; 1.85 | 237; 158 | 37.5; 39.2 | 2.0; 1.7 | 25.6 | 441 | 52 |
| | 2 | 27.2; 28.0 | 1.54; 1.84 | 118; 151 | 46.0; 49.4 | 1.8; 2.5 | 21.4 | 437 | 66 |
| | 3 | 25.6; 29.0 | 1.13; 2.07 | 146; 150 | 35.3; 41.5 | 1.2; 2.6 | 19.6 | 424 | 80 |
| | 4, rejected | 25.7; 29.5 | 1.15; 2.29 | 152; 171 | 44.4; 63.0 | 1.5; 4.4 | 17.9 | 431 | 88 |
| | 5, rejected | 27.0; 312 | 1.59; 14.1 | 157; 830 | 72.6; 292 | 3.8; 61.8 | 17.1 | 446 | 71 |

- **The first day is a regression, and its cause is unknown.** With defaults, three loads gave 18.0, 18.7 and 21.4%, against 15.9% for `6e95e61a`. The share falls each day, and on the third it is 14.6 to 15.0%, against 15.3.
- **The third replica and the cache were the wrong suspects.** Without either, the first day was worse. Each setting had one load, and loads with defaults differ by 3.4 points, so neither gain is established.
- The decline suggests that the load, which is far faster than a real day, leaves young images on hard disks, where they age out of the reads. A real burst of uploads might do the same. The volumes' tiers were not inspected.
- On the six accepted days with defaults, the image p99 was 24.4 to 26.7 ms at the peak, and 25.4 to 28.4 off-peak. **None met 25 ms in both phases.** One missed the uploads' limit off-peak.
