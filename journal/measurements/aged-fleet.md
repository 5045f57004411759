# A benchmark for an aged fleet

**Problem.** The production benchmark sent a constant quarter of the reads to hard disks, so no flash policy could change the main number. It had no purges
and no idempotency keys. [The aged profiles](../../docs/develop/aged-fleet.md) replace those assumptions.

**Result.** At 8 and at 21 requests/s per disk, `0bd3ce0` meets neither 25 ms under the steep curve nor 40 ms under f4's. SeaweedFS 4.53 passed no day either.

## Figures

The lab of `a5ba811f` ran four clusters side by side on 32 vCPUs, one for each system and curve. The cores were 35 to 80% busy, and dispatch lags of 2 to 8 ms inflate
the latencies. Each row is consecutive days on one loaded cluster, not independent loads. A time limit ended the series, so the other rates have fewer days, and no search ran.
Latencies are p99s in ms, at the peak unless stated. No request of haystore failed.

| system, curve | rate | image | off-peak | p99.9 | cold image | clip | upload | % on hard disks | drive writes | TB a year |
|---|---|---|---|---|---|---|---|---|---|---|
| `0bd3ce0`, steep | 21 | 39.6, 39.9, 37.8 | 34-38 | 53-58 | 44-51 | 226-291 | 60-95 | 47, 41, 36 | 0.15-0.19 | 1,125, 918, 769 |
| | 8 | 40.0, 38.7 | 35-37 | 65-81 | 41-54 | 109-197 | 49-75 | 51, 46 | 0.14-0.17 | 993-1,003 |
| `0bd3ce0`, f4 | 21 | 48.0, 55.3, 48.3 | 43 | 72-88 | 50-58 | 268-328 | 43-100 | 76-81 | 0.19 | 935-1,130 |
| | 8 | 42.5, 42.1, 41.2 | 40-44 | 52-56 | 44-47 | 129-285 | 45-65 | 81-89 | 0.17-0.20 | 906-983 |
| SeaweedFS, steep | 21 | 35.3, 29.3, 29.1 | 28-29 | 48-59 | 47-49 | 87-109 | 63-113 | 19-20 | 0.19-0.23 | 281-286 |
| | 50 | 37.7 | 31 | 65 | 62 | 129 | 49 | 19 | 0.17 | 372 |
| SeaweedFS, f4 | 21 | 55.9, 51.2, 49.8 | 39-41 | 75-94 | 53-61 | 120-158 | 41-110 | 64 | 0.15-0.25 | 330-332 |
| | 8 | 35.3 | 34 | 48 | 39 | 82 | 74 | 69 | 0.23 | 260 |

- SeaweedFS purges no stripe, and does no background work at the peak.
- `0bd3ce0` was not in steady state on its first days under the steep curve: the load left its flash 51% used, against 66 to 70% later.
- Its transfer exceeds the 737 TB of [the lifetime simulation](lifetime.md). Clients' reads and the scrubs of recent stripes come on top of a full disk's rewrites.
- It got keys whose registers are in the gateway's site. With the random keys of its own client, the upload p99 was 96 to 145 ms.

## With images on flash, and purges in place

Commit bcc90d02, in consecutive days on one cluster for each curve. Two clusters shared the machine instead of four, and the dispatch lag was 1 to 3 ms instead of 2 to 8. So part of the gain over the table above is the method's.

| curve | rate | image | p99.9 | cold image | clip | upload | % on hard disks | drive writes | TB a year |
|---|---|---|---|---|---|---|---|---|---|
| steep | 21 | 25.8, 25.7, 24.2 | 38-48 | 31-40 | 152-210 | 41-43 | 19-20 | 0.21-0.23 | 534, 470, 485 |
| | 100 | 33.0 | 56 | 50 | 324 | 55 | 17 | 0.20 | 526 |
| f4 | 21 | 39.3, 40.2, 40.5 | 56-68 | 43-44 | 209-388 | 43-51 | 64-69 | 0.19-0.26 | 544, 505, 555 |

No request failed. Both curves reach their latency limits at about 21 requests/s per disk, against targets of 100 and 40. The transfer exceeds the 350 TB that the lifetime simulation meets; that difference is not traced.

## Choices

| question | rejected | chosen |
|---|---|---|
| purges at a full disk's cost | Scaling `erase_deadline` like everything else needs 114 GB of uploads. | 4.8 GB of old stripes, a cycle of one day, and deletes in one of 23 recent volumes a day |
| open volumes | With 14 writers, each volume stays open for days. | one writer in each site |
| memory caches | A node's 341 MB would be nearly as large as its flash. | scaled like flash |
| scrubs | Shards that are built together fall due together. A rate limit would hinder catching up. | scrubbing starts with a restart after the load |
| the share on hard disks | The emulator's random reads gave 71% at a rate of 21, and 137% at 10: they include jobs' samples and each shard's first pieces. | runs of 48 KiB to 1 MiB; these still overstate by about 5 points at a rate of 8 |

## Mistakes

- Ages were first drawn from bins, so six of seven week-old objects were never read. The test of the popularity found that.
- Deletes of recent objects were first confined to the newest 1,000.
- The first limit on flash use failed a day that went from 68% to 76.5%. Use oscillates around the threshold of 75%, so the limit is now 4 points above that.
- Loading was expected to take a minute. It takes two to three on 32 cores, and five for half the data on 5 busy cores, where latencies mean nothing.
