# Figures up to cluster version 5

This was the manual's page on performance. [That page](../../docs/reference/performance.md) now has only current figures.

With a flash tier, `7933a441` serves the production peak from hard disks with an image read p99 of 25.6 ms, which misses the target of 25, and an upload p99 of 44 ms
over a 20 ms link. It also misses the targets at five times that rate, and for CPU time. [benchmarking.md](../../docs/develop/benchmarking.md) defines the workloads and the figures.

`7933a441` and the release `45d35b1d` alternated three times on a VM that ran nothing else, with 32 vCPUs of an AMD EPYC and 128 GiB. Their figures are medians and ranges, and no request failed.
The VM's host was shared: in a round of 260 s, the vCPUs waited 176 to 190 s in total for the host's CPUs with `7933a441`, and 9 to 261 s with `45d35b1d`. [The journal](version-5-runs.md) has every run.
Later commits were not measured in these profiles, nor were uploads with a random `Idempotency-Key`: the benchmark sends [local keys](../../docs/use/uploads.md#where-the-state-is). Apart from the aged fleet, all other figures on this page are of older commits.

## The aged fleet

```sh
sudo haystore-lab compare production --dir /dev/shm --haystore ./haystore --profiles aged-steep@21,aged-steep@40 [--systems seaweedfs --seaweedfs weed/bin/weed]
```

Each cell is **one day** of [the aged-fleet benchmark](../../docs/develop/aged-fleet.md): the image read p99 in ms at the peak, and off-peak. The three systems ran side by side on 32 vCPUs of an AMD EPYC, with their peaks 20 s apart.
No request of haystore failed, and no day left a backlog. SeaweedFS [syncs one copy, and keeps one on hard disks](../../docs/develop/benchmarking.md#seaweedfs). [The journal](../decisions/tools/deciding-benchmark.md) has all figures.

| profile at requests/s per disk | limit | `6e95e61a` | `0113dcd5` | SeaweedFS 4.18 |
|---|---|---|---|---|
| `aged-steep` at 21 | 25: missed off-peak | 24.0; 26.0 | 24.0; 26.6 | 25.1; 25.1 |
| `aged-steep` at 40 | 25: missed off-peak | 24.2; 26.6 | 24.1; 27.3 | 27.5; 25.9 |
| `aged-steep` at 100 | 25: missed | 28.2; 26.5 | 29.4; 28.1 | rejected |
| `aged-steep-4100` at 100 | 25: met | 22.8; 23.8 | 23.9; 24.2 | 26.9; 24.1 |
| `aged-f4` at 21 | 40: met | 33.8; 36.6 | 35.6; 36.9 | 38.5; 38.4 |
| `aged-f4-4100` at 40 | 40: missed | 42.4; 37.6 | 40.9; 38.8 | rejected |
| `aged-steep-dark-site`, `aged-f4-dark-site` at 43 | 50: met | 26.7, 45.9 | 26.2, not run | |

## Hard disks

```sh
sudo haystore-lab compare production --haystore ./haystore --profiles NAME [--rate RATES] [--systems seaweedfs --seaweedfs weed/bin/weed]
```

Rates are requests/s per emulated hard disk, and the production peak is 21. Latencies are p99s in ms, of images unless stated. Each run lasted 60 s.

| profile | commit | read | clip read | upload | % of disk time | target |
|---|---|---|---|---|---|---|
| `flash-25ms` at 21 | `7933a441` | **25.6** (25.4-26.1) | 137 (103-156) | 43.7 (43.5-46.5) | 20.4 (20.1-21.4) | reads 25: missed; uploads 70: met |
| | `45d35b1d` | 26.1 (25.7-27.0) | 115 (110-131) | 44.3 (42.3-48.7) | 20.4 (19.8-21.8) | the same |
| `flash-40ms` at 110 | `7933a441` | **87.6** (47.3-197) | 457 (322-707) | 1,555 (120-2,245) | 85.9 (77.4-86.2) | reads 40 and uploads 70: missed; clips 400: missed in two runs |
| | `45d35b1d` | 92.5 (43.9-102) | 505 (341-579) | 1,151 (90.3-1,903) | 84.4 (73.9-86.6) | the same |

The runs at 110 vary too much to rank the commits. None was in a steady state: conversion fell behind in all six, and scrubbing in two of each commit.
Two runs of each commit had a dispatch lag above the 3 ms that the benchmark allows. It was 30 ms in the run with reads of 197 ms.

### Other rates and faults

These rows are of commit `04b493e`, and `dark-site` of `b6a13d1`, on an idle VM with 32 vCPUs of an AMD EPYC. Both precede cluster version 3, and [`04b493e` had lower latencies there](version-5-runs.md#replaced-figures) in the two profiles above.
A figure with a range is the median of three runs, and the others are single runs. No request of haystore failed, and no answer was wrong.

| profile | system | rate | read | clip read | upload | % of disk time; its computed limit | target |
|---|---|---|---|---|---|---|---|
| `flash-25ms` | haystore | 5 | 23.0 | 101 | 34 | 12; 10 | no slower than at the peak: met |
| `flash-40ms` | haystore | **100** | 38.6 | 278 | 45 | 63; 43 | 3 times SeaweedFS: missed |
| | SeaweedFS | 35 | 36.6 | 102 | 30 | 29; 20 | |
| | SeaweedFS | **40** | 39.7 (39.2-41.1) | 97 (94-105) | 47 (37-49) | 31; 22 | |
| `paused-node` | haystore | 75 | 41.1 | 279 | 36 | 61; 36 | reads 45: met, but 2.97 GB of conversion were pending at the end, just over the limit of a steady state |
| `slow-disk` | haystore | 75 | 36.1 | 259 | 34 | 54; 34 | reads 45: met |
| `dark-site` | haystore | 39 | 40.4 | 324 | | 78; 41 | reads 50: met; repair at 50 MB/s per disk: missed, with 49.1 |

Within a read p99 of 40 ms, `04b493e` served 2.5 times as many requests as tuned SeaweedFS 4.53. A cold read took 1.00 disk reads; the target is 1.05.
Of its read p99 at 21, the disk itself accounted for 21.7 ms. [The journal](past-measurements.md#where-the-disk-time-went) breaks down the latency and the disk time.

### Without flash

| profile | figure | haystore | target |
|---|---|---|---|
| `no-flash-writes` at 21 | ms of write time per upload | 47.6 | 45: missed |
| | upload p99 | 102 | 70: missed |
| `no-flash-80ms` at 100 | read p99; upload p99 | 88; 477 | 80; 120: missed. The disks are 94% busy, and scrubbing and conversion fall behind. |

These are single runs of 60 s at `ea19581`, on 15 cores each. `973e8bc` takes 130 ms of write time per upload, and SeaweedFS 160 to 232. Each append needs a seek, and some wait for their volume's
next extent; [the journal](../decisions/store/hard-disk-writes.md) has the experiments.

## CPU cost of the mix

```sh
haystore-lab compare --haystore ./haystore --systems haystore --scenarios equal-rate --rate 3000 --server-cores 4 --duration 10s --warmup 2s --preload 500 --repeats 1
```

Eight nodes and ten directory members share 4 cores and one disk, with default settings. The data is in memory, and reads go to a holder.

| commit | requests per CPU second | read p99, ms | upload p99, ms |
|---|---|---|---|
| `7933a441` | **1,164** (971-1,172) | 6.4 (5.9-23.0) | 57.5 (53.0-178) |
| `45d35b1d` | 1,218 (1,148-1,308) | 5.2 (4.1-7.4) | 52.6 (40.4-53.7) |

**That is about half of what [the first release served](past-measurements.md#cpu-cost-against-the-first-release) in shorter runs on another VM; the target is no loss.**
Those runs compared it with a build up to `6802f9d`, which served two thirds as much, and 11% more with `encrypt_site_data` off than on. The largest cause was that each delete is
committed at once. That cost 9 ms of CPU time at this rate, and costs less in a large site, where deletes share commits.

Without encryption in a site, at 2,000 requests/s on a busy VM, a build from before cluster version 3 served 1,043 (1,043-1,196) requests per CPU second and SeaweedFS 4.53 served 742 (706-820).
**It thus used 71% of SeaweedFS's CPU time; the target is 50%.**

## CPU cost by route

```sh
haystore-lab compare routes --rate 4000 --server-cores 20 --warmup 2s --duration 4s --dir /dev/shm
```

2 x 42 nodes share 20 cores of an idle VM with 32 vCPUs, so under 5% of a site's gateways hold an object. The figures are µs per request of the mix: medians and ranges of three alternating runs.

| route | nodes | balancer |
|---|---|---|
| `0bd3ce0`, any gateway | 2,289 (2,071-2,635) | |
| any gateway | 1,851 (1,759-2,114) | |
| Go client, the only route with upload keys | 1,577 (1,509-1,624) | |
| nginx | 1,348 (1,266-1,386) | 421 (415-423) |
| HAProxy | saturated | 3,432 (2,720-3,508) |

**Through the Go client the nodes take 69% of the first row; the target is 50%.** SeaweedFS was not run at this size.

## Cost of cluster version 3

Version 3 cost no measurable CPU time or latency in [three alternating runs](past-measurements.md#cost-of-cluster-version-3), except that a random `Idempotency-Key` takes another round trip.
At 130 images/s on 2 x 4 nodes with 5 cores and a round trip of 20 ms, the upload p99 is 28 ms (26-36) with the Go client's [local keys](../../docs/use/uploads.md#where-the-state-is), and 52 ms (48-62) with random ones. [The journal](../decisions/gateway/upload-cost.md) has all runs.

## Cost of cluster version 5

From the release `45d35b1d` to `7933a441`:

- [The mix on 4 cores](#cpu-cost-of-the-mix) served 4% fewer requests per CPU second. Its median p99 rose by 4.9 ms for uploads and 1.2 ms for reads. All three ranges overlap, but the upload p99 was higher in each pair of runs, and once 178 ms.
  [A comparison with the earlier `b71361e9`](version-5-runs.md#45d35b1d-against-b71361e9) on a less busy host gave 3%, 16 ms and 1.7 ms. The runs are too noisy to show that the cost has changed since.
- On [hard disks](#hard-disks), no cost showed for images at the production peak; the clip read p99 rose by 22 ms, with overlapping ranges. At 110 requests/s per disk, the runs vary too much to establish a cost or rule it out.
- A whole round of both benchmarks took 4% more CPU time, including the generator and the disk emulators. These ranges do not overlap.

Deletes, S3 and native requests on their own were measured only on the earlier `1808a778`. These are the changes of their medians from `45d35b1d`:

- An S3 PUT, which waits for a sync at its gateway, took 4 ms longer at the p50 and 8% more CPU time. A native read took 13% more CPU time and 0.08 ms longer. Each of these was higher in all seven pairs of runs.
- An S3 GET took 7% more CPU time, and a native upload 2% more.
- A delete, which a second gateway logs, took up to 2.3 ms longer at the p50 and 6.3 ms at the p99.

The ranges of the two commits overlap in every row but the p99 of deletes by one client.

```sh
export TMPDIR=/tmp   # otherwise the Go benchmarks keep their data in /dev/shm, where a sync is free
go test ./test -run '^$' -bench 'DeleteLatency/rtt=20ms/^clients=(1|16|256)$' -benchtime 1x
go test ./test/interfaces -run '^$' -bench S3AgainstNative -benchtime 1x
```

The commits alternated three times, each with its own build of these commands, on a VM that ran nothing else, with 32 vCPUs of an AMD EPYC, 128 GiB and ext4 on one virtual disk.
Its host was shared: in the first round of `45d35b1d` and the third of `1808a778`, the vCPUs waited about 45 s in total for the host's CPUs, against 1 to 15 s in the other rounds.
Because the S3 figures varied widely, the last command alternated four more times on a second such VM, where that wait was at most 1.3 s.

The link's round trip was 20 ms. No request failed.
Each cell has the median, then every run in order. Latencies are in ms. The S3 and native rows use objects of 150 KB, and their CPU time is the whole cluster's per request, idle work included.

| load | figure | `45d35b1d` | `1808a778` |
|---|---|---|---|
| deletes, 1 client | p50 | **28.8**: 29.4, 28.8, 28.4 | **29.2**: 29.0, 30.3, 29.2 |
| | p99 | **32.9**: 32.9, 33.0, 31.7 | **36.2**: 33.6, 37.2, 36.2 |
| deletes, 16 clients | p50 | **33.8**: 34.6, 33.8, 33.7 | **34.3**: 34.6, 33.8, 34.3 |
| | p99 | **39.2**: 41.9, 39.2, 39.0 | **39.8**: 41.3, 38.6, 39.8 |
| deletes, 256 clients | p50 | **37.4**: 40.1, 36.2, 37.4 | **39.7**: 39.7, 39.4, 40.3 |
| | p99 | **47.3**: 52.9, 45.6, 47.3 | **53.6**: 57.9, 47.0, 53.6 |
| S3 PUTs, 300/s | p50 | **73.2**: 77.5, 73.5, 70.4, 71.1, 70.8, 73.2, 73.2 | **77.0**: 78.8, 75.8, 98.6, 75.9, 75.0, 77.0, 79.1 |
| | p99 | **81.8**: 102.4, 138.1, 77.4, 80.5, 77.4, 81.8, 83.5 | **89.7**: 93.8, 89.7, 136.3, 86.0, 83.2, 88.0, 101.7 |
| | CPU ms | **18.0**: 17.5, 18.0, 15.6, 18.2, 15.9, 18.8, 18.7 | **19.5**: 20.1, 18.9, 17.9, 19.5, 19.1, 20.9, 20.9 |
| S3 GETs, 2,000/s | p50 | **3.06**: 3.30, 3.38, 3.05, 3.02, 2.93, 3.06, 3.18 | **3.33**: 3.33, 3.59, 4.87, 3.03, 3.14, 3.24, 3.39 |
| | p99 | **5.5**: 7.3, 7.8, 5.2, 5.2, 5.1, 5.5, 5.7 | **6.1**: 6.2, 7.1, 12.8, 5.2, 5.2, 5.5, 6.1 |
| | CPU ms | **2.39**: 2.42, 2.58, 2.32, 2.18, 2.30, 2.54, 2.39 | **2.55**: 2.49, 2.55, 2.57, 2.50, 2.43, 2.58, 2.66 |
| native uploads, 300/s | p50 | **23.5**: 23.8, 23.6, 23.3, 23.2, 23.4, 23.5, 23.9 | **23.7**: 23.8, 23.3, 24.4, 23.3, 23.1, 23.7, 23.9 |
| | p99 | **25.9**: 29.3, 33.0, 25.3, 30.5, 25.6, 25.5, 25.9 | **26.3**: 26.3, 25.9, 28.1, 25.5, 24.8, 26.3, 27.1 |
| | CPU ms | **4.84**: 4.81, 4.87, 4.39, 6.33, 4.69, 4.84, 5.33 | **4.92**: 5.03, 4.33, 5.30, 4.32, 4.10, 4.94, 4.92 |
| native reads, 2,000/s | p50 | **0.95**: 1.03, 0.94, 0.95, 0.94, 0.88, 0.98, 1.00 | **1.03**: 1.12, 0.95, 1.21, 1.02, 0.94, 1.10, 1.03 |
| | p99 | **2.27**: 2.45, 2.19, 2.29, 2.27, 2.12, 2.27, 2.20 | **2.48**: 2.73, 2.36, 3.04, 2.55, 2.20, 2.48, 2.21 |
| | CPU µs | **544**: 576, 544, 528, 507, 509, 571, 578 | **613**: 653, 571, 693, 577, 555, 623, 613 |

Not measured: a `data_dir` with slow syncs, the highest rate, the CPU time of a delete, faults, and a cluster during its upgrade.

## Single operations

```sh
haystore-lab compare --scenarios read-4KB,read-150KB,read-4MB,non-holder-150KB,upload-150KB --server-cores 4 --duration 2s --warmup 500ms --read-set 64MiB
```

Server CPU per request in µs, in a closed loop on 4 cores with default settings: medians and ranges of three alternating runs. The VM had a load average above 100,
which raises all the times, so compare only within a row. No read failed. Two upload runs of haystore had 62 and 134 failures, whose cause was not recorded; a fourth had none.

| | haystore | SeaweedFS 4.53 | nginx | SeaweedFS / haystore | haystore / nginx |
|---|---|---|---|---|---|
| cached read, 4 KB | 52 (50-57) | 122 (112-130) | 29 (23-30) | 2.3; target 3 missed | 1.8; target 1.4 missed |
| cached read, 150 KB | 136 (112-155) | 321 (253-340) | 76 (55-86) | 2.4; target 3 missed | 1.8; target 1.4 missed |
| cached read, 4 MB | 2,328 (2,274-2,380) | 2,875 (2,715-2,902) | 1,732 (1,645-1,859) | 1.2; target 1.3 missed | 1.3 |
| read through a non-holder, 150 KB | 523 (428-589) | 734 (592-737) | | 1.4; target 2.5 missed | |
| upload, 150 KB | 3,289 (2,763-5,896) | 4,461 (3,541-4,883) | | 1.4; target 2.5 missed | |

nginx verifies no checksum, which takes about 30 µs for 150 KB. SeaweedFS encrypts nothing, and TLS adds about 70 µs to each hop of an image.

[The journal](past-measurements.md#disk-reads-beside-fio) has older figures for disk reads beside fio, ranges, `HEAD`, large objects and batches.

## Roofline

| | a direct read | an upload, over all four copies |
|---|---|---|
| system calls | two receives, one send, the clock and a share of `epoll_wait`, and `TCP_INFO` | per upload: 3 or 4 data sends, 4 writes, 4 syncs, 4 progress frames, and their receives |
| passes over the bytes | 1 checksum; 1 copy | 4 receives, 3 sends, 5 checksums, 4 copies into the cache, TLS on each of those transfers between nodes |
| disk | at most one read | one write and one sync per batch and copy |
| link | nothing | the record, once |

The mix reads 257 KB and uploads 342 KB on average. At nginx's prices its reads would cost about 70 µs per request. If
an upload cost only three such sends and four such receives, it would add about 40 µs. `7933a441` takes 860 µs at 3,000 requests/s on 4 cores, eight times that estimated floor,
which has no encryption, checksums, syncs or deletes.

The journal has [its profile](past-measurements.md#profile-of-the-mix) and what was tried.

## Goodput by cluster size

```sh
haystore bench --url GATEWAYS --token TOKEN --route any --preload 80 --concurrency 64 --duration 7s --start-at TIME -o NAME.json
haystore bench merge *.json
```

Before cluster version 4, each machine served **83%** as much with 2 x 56 nodes as on 2 x 8 machines, and **43 to 69%** with 2 x 500; the target is 85%. **No rate met the latency limits at these sizes.**
A larger site forwards almost every read, and its slowest machines delay clients that choose gateways at random, so use the provided [balancer configurations](../../docs/operate/load-balancers.md). [The journal](version-4-runs.md) has the runs.

## 2 x 500 nodes on one machine

```sh
haystore dev --dir large --nodes-per-site 500 --racks 20 &
for step in 500:10s 1000:6s 2000:20s; do
  haystore bench --cluster large --rate ${step%:*} --duration ${step#*:} --preload 100 --route any --clip-fraction 0.01
done
```

In one run on 32 AMD EPYC cores, the last step failed no request, with image p99s of 9 ms for reads and 112 ms for uploads.
**The first load overloads the machine for some seconds,** because all gateways open their volumes and connections at once: 0.2% failed, against a target of 0.1%. Raise the rate in steps.

`scripts/large-cluster-faults.sh` injects faults into such a cluster at a lower load, and `scripts/growth.sh` adds nodes to a small one.
