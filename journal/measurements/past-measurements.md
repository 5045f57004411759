# Past measurements

These tables stood in the manual. They left it because the code that they measured has since been replaced or changed, and they were not measured again.

## Checks of the promises

The recovery rules, the write path, the link's transport and admission control have all changed since.

These runs used a checker whose rules are now part of `internal/history`. [journal/reviews/audit.md](../reviews/audit.md) lists what it found.

| run | commit | acknowledged uploads | violations |
|---|---|---|---|
| 62 minutes, unbroken | `bfb53d1` | 70,762 | none |
| four seeds, 20 minutes each | `1be763b` | 96,332 | none |
| 7 minutes | `bc909a9` | 8,089 | none |
| 7.5 minutes on 26 virtual machines, with power loss and partitions | `58744a7` | 7,486 | none |
| [a link cut and a dark site](past-scaling-runs.md#faults) on separate machines: 2 x 32 nodes on four cores, and 2 x 500 at a low load | `1be763b` | 21,491 | none |
| the same with 2 x 8, 32 and 100 nodes, whose two cores the dark site saturated | `961cf4e` | 22,746 | P4: 376 reads refused, and 6 writes refused late, after up to 3.2 s |

## Background work and degraded reads

Measured with the pacer that [the disk queue](../decisions/store/disk-queue.md) replaced, and before the present [read policy](../decisions/gateway/read-policy.md).

### Separate machines

2 x 8 virtual machines with two cores, and in each site one more for three directory members and the load generator;
deployed with `haystore init`, with a 20 ms link. Caches are off, and volume files are evicted from the page cache every
200 ms. Reads are uniform, of 150 KB, through any gateway, and verified. Volumes have 256 or 512 MiB, and a site 12 or 24 GB.

The kernel caps each disk at 150 requests and 150 MiB per second, for reads and for writes separately. It admits 15 requests
per 100 ms, at once, so there is no seek time. A request is at most 4 MiB or 254 physical segments: fio with ordinary pages
reaches 150 reads/s of 148 KiB, but only 76 MiB/s in blocks of 6 MiB. Loads are shares of 150 reads/s per disk.

The network is tunnelled through the machines' cores. It adds about 8 ms to a read, and makes the quiet p99 vary
by a factor of two or more. Lists give each run.

| uncached reads, closed loop | reads/s per disk | fio | disk requests per read |
|---|---|---|---|
| capped as above | 150.5, 150.0, 150.5 | 150 | 1.01 |
| one node with 8 cores, disk capped at 500 MiB/s | 3,462, 3,461, 3,467 | 3,458 | 1.00 |
| the same, uncapped; the generator shares the cores, which are 72% busy | 11,300, 11,900, 12,300 from the disk | 24,100, 12,100, 13,400 | 0.88; the rest hit the page cache |

| read p99 at 70% load, 20 s each | quiet, then with jobs, in ms | jobs write per disk |
|---|---|---|
| conversion | 28 to 27, 32 to 34, 35 to 31 | 1.2 to 2.5 MB/s |
| compaction of stripes, before the minimum of ten slow reads existed | 90 to 60, 57 to 26, 27 to 26 | 0.9 MB/s |
| conversion, `pacing = false` | 18 to 767 | 16 MB/s |
| compaction of stripes, `pacing = false` | 26 to 1,070, with 0.2% failed | 16 MB/s |

| idle cluster, from the command to the last job | MiB/s read per disk | share of the cap |
|---|---|---|
| conversion | 122, 121, 125, 106 | 70 to 83% |
| compaction of stripes | 113, 116 | 75 to 77% |
| scrubbing | 138, 138 | 92% |

A rewrite also writes 0.6 times as much, so with one limit for both it would be bound by the disk. Compaction is probably
bound by the tunnels here. The conversions stored 3.01 times the live bytes, and read nothing from the other site.

| one of eight holders dead, 15 s each | healthy p99, ms | degraded p99, ms | failed | bytes read per decoded byte |
|---|---|---|---|---|
| 50% load | 24, 18, 22 | 42, 56, 51 | 0 | 4.1 to 4.2 |
| 70% load | 21, 22, 47 | 93, 87, 107 | 0 | 4.7 to 5.0, counting requests that busy disks refused |
| `degraded_read = "remote"`, 50% load | 16, 20, 24 | 43, 39, 68 | 0 | |
| the same, 70% load | 68, 27, 25 | 62, 111, 54 | 0, 0.03%, 0 | |

The p99 covers all reads, of which 17% are degraded. It misses the target of twice the healthy one, or one more round trip,
in most runs: decodes take so small a site's disks to their cap, and the other site is a round trip and a hop away.
With the gateway cache on, 1,000 reads a second of one object of the dead holder, through seven gateways, took 5 decodes
in the first second, or 36 just after the gateways had started.

| repair of a removed store's 137 replicas of 64 MiB, idle | 8 stores, 8.3 GB | 32 stores, 8.7 GB | ratio of the medians |
|---|---|---|---|
| seconds | 23.6, 23.7, 21.9 | 6.8, 7.3, 6.2 | 3.5 |

### One machine

```sh
go test ./test -v -run '^$' -benchtime 1x -bench DegradedRead   # or Conversion
```

These run 2 x 8 node processes without caches, here on a virtual machine with 8 cores.

| benchmark | case | result, one run unless listed |
|---|---|---|
| `DegradedRead` | one holder dead, 300 reads/s, 7 ms per disk read | p99 from 11 to 12 ms, or to 31 ms with `remote`; none failed |
| `Conversion` | 949 MiB of images | 3.007 times the live bytes stored; 0.26 MB over the link in all |
| | then the other site dark and two nodes dead | all 6,700 objects readable |

On a simulated hard disk at 70% load, a paced job transfers 3.8 MB/s, and read p99 goes from 58 to 61 ms. On a simulated SSD
it transfers 46 MB/s, and p99 goes from 2.9 to 3.0 ms (`go test -v ./internal/iosched`).

## A lost index

Measured before scans [read around damage](../decisions/store/damaged-files.md).

One copy of 8.4 GB, on a VM whose disk was capped at 150 MiB/s, with about four range reads a second through that node:

| what is lost | time until the copy serves | reads meanwhile |
|---|---|---|
| the index file (three runs) | 69 s; at that rate, 32 GiB take 5 minutes | 906, none failed, the slowest 25 ms |
| both files (one run, from a peer with one core) | 180 s | 784, none failed, the slowest 49 ms |

## A store's start time and memory

Measured with version 1 of the index and its file.

```
go test ./internal/store -run '^$' -bench ColdStart -benchtime 1x -needles 50000000   # writes 26 GB to TMPDIR
```

A store with 50 million needles of 512 bytes in 1,600 volumes, a quarter of them deleted, on an idle VM with 4 AMD EPYC
cores. The files were evicted from the VM's page cache, but its host probably caches them.

| start | serves every volume after | resident bytes per needle |
|---|---|---|
| with its tombstone file (three runs) | 0.47 to 0.56 s | 0.56 to 0.63 |
| without it (one run) | 0.74 s | 1.42 while it writes the file |

The index of larger needles takes more memory; tombstones take about 0.14 bytes per needle of any size.

## The directory's CPU time

Measured before deletes overlapped and control calls were [multiplexed](../decisions/transport/multiplexing.md).

In `haystore dev --nodes-per-site 4` on four cores of an AMD EPYC (family 26) virtual machine, the ten members together use
0.11 to 0.13 cores when idle, and 0.27 to 0.32 under `haystore bench --rate 2500`: an eighth of what the nodes use.

## Failures in cluster version 1

The machines had 8 cores, 4 of them for the nodes, and peaks of 1,758 to 3,773 requests/s.

### One store

`BenchmarkStoreFault`, ten runs of each column on five machines. A fault lasts 20 s, and is compared with a healthy run of the
same length just before it. Both sites take requests, so the store is local to half of the gateways and remote to the others.

| | target | no fault | paused | killed | 200 ms per I/O | 200 ms per network read |
|---|---|---|---|---|---|---|
| failed requests, all runs | 0 | 0 | 0 | 0 | 0 | 0 |
| worst second's goodput, all runs | 95% | 98.4% | 99.0% | 98.9% | 98.7% | 98.1% |
| slowest image request, all runs | 250 ms | 168 ms | 130 ms | 160 ms | 148 ms | 194 ms |
| image upload p99 against healthy, median | 1.5x | 0.97x | 1.03x | 1.08x | 1.14x | 1.00x |
| the same, worst run | 1.5x | 1.48x | **1.60x** | 1.36x | **1.91x** | **1.59x** |
| suspect, so no new volumes, after | 5 s | | 3.0 to 3.5 s | 2.7 to 3.2 s | 1.5 to 2.4 s | 2.2 to 2.9 s |

### Detector

8-core virtual machines, with 4 cores for the nodes. `Noise` ran at 1,680 requests/s, and `FlappingStore` at 840.

| case | target | measured | benchmark |
|---|---|---|---|
| a store is paused every other 10 s for 10 minutes | at most 2 readmissions | 1 in each of two runs, in one of them also 1 of its disk; no request failed | `FlappingStore` |
| 20 ms of link jitter, 1% packet loss, a sub-second pause of some process every second, and overload for 10 s of each minute | no eviction in 30 minutes | no suspect store, in two runs | `Noise` |

In `Noise`, 0.07% and 0.08% of the requests got 503 or 429. The link emulator drops no packets, so those runs lost 1% of all
packets, also within a site, in a network namespace:

```sh
unshare -n sh -c 'ip link set lo up
  nft "add table ip loss; add chain ip loss in { type filter hook input priority 0; }; add rule ip loss in numgen random mod 100 < 1 drop"
  taskset -c 4-7 go test ./test -run "^$" -benchtime 1x -timeout 1h -v -bench Noise -load.node-cores 0-3 -load.peak 2400'
```

### Directory and site

The last three rows have reads only. The last two ran on 8 cores of a busy 32-core machine.

| case | target | measured | benchmark |
|---|---|---|---|
| leader paused; killed; ten runs each | no failed read or upload | none, nor a failed delete | `LeaderFault` |
| a site's whole directory dead for 5 minutes; one run | its own stores serve its reads | no failed read; the link carried under 0.001% of the bytes read | `DirectoryOutage` |
| site dark and one store dead, for 50 s; one run | readable; refusal in 2 s; resumption in 5 s | every object read; 1.09 s; 0.45 s | `DarkSite/store` |
| site dark and the leader dead, for 50 s; one run | the same | every object read; 1.15 s; 0.44 s | `DarkSite/leader` |

In 19 runs of `LeaderFault` the worst second had at least 97.7% of the goodput, and the slowest image request took 462 ms. In the
other, the host took 55% of the nodes' cores for a second: 86% and 1.8 s.

### Deletes

| case | target | measured | benchmark |
|---|---|---|---|
| from the acknowledgement until all 16 gateways answer 404, for 100 objects that each has read; three runs | p99 under 2 s | p50 0.68 to 0.72 s, p99 0.78 to 0.82 s | `DeleteVisibility` |
| the holder is cut off from every process | under 60 s | last served after 39.7 s | `DeleteVisibilityAtHolder` |
| it is paused for 20 s or 60 s, with reads waiting | under 60 s | never served | the same |
| it is paused for 20 s, and resumes cut off | under 60 s | last served after 39.6 s | the same |
| it is paused for 60 s, and resumes cut off | under 60 s | never served | the same |

A holder's rows are single runs without other load. Its 40 s lease is the bound. A holder that resumes within the lease may
serve the object until the tombstone arrives.

## Purges and small volumes

| on a running cluster; one run each | result |
|---|---|
| 2 x 8 nodes with flash, 40 requests/s for 5 minutes, an `erase_deadline` of 120 s and a `trash_retention` of 12 s | oldest unerased delete 112 s |
| 2 x 4 nodes, 30 s of uploads with a TTL of 5 s | none of the 76 expired volumes keeps a record or a route |
| 2 x 4 nodes, 40 crashes under uploads | no empty volume, but **332 small ones** |
| 2 x 16 nodes with 128 open volumes, each node restarted under a reservation | no empty volume, but **324 small ones** |

## Faults on separate machines

One run of commit `ea19581` used 2 x 7 virtual machines with 2 cores, 1,500-byte packets, and a 60 ms link that lost 0.1% of them (1% for 22 s). Volumes had 32 MiB
and were converted after 20 s. Four nodes per site got `flash_disks` at the upgrade. One further machine in each site recorded directly, through
`deploy/haproxy.cfg` and through `deploy/nginx.conf`, with all four further kinds of request. It also read popular clips through every gateway before and after their deletes.

| phase | checked | result |
|---|---|---|
| 95 s: `973e8bc` fills the cluster, which is [upgraded](../../CHANGELOG.md#from-cluster-versions-1-to-4) under load | 4,490 uploads | no violation, except the old build's `Content-Security-Policy` for one video type |
| 430 s: power loss of each directory's leader, two gateways, a site and all servers; pauses of 6 and 15 s | 26,019 uploads | no violation of P1 or P2 |
| in that time, two nodes reach only their clients for 72 s | 9,578 deletes in all, and 47,163 reads over 60 s after one | no violation of P3; those nodes served a deleted object for at most 37 s |
| in that time, a link cut of 50 s, a one-way cut of 13 s, and the site without power for 40 s | 13,384 writes, 33,645 reads | each write refused within 1.1 s; no read failed |
| every object read from each site, then from one site without the other and one of its own machines | 30,509 objects | no violation and no retry; `haystore verify` passed on every disk |

Of the new build, the checker reported 16 requests, all through a load balancer:

- Six uploads were in progress when their gateways went dark, and [waited for the balancer's timeout](../../docs/operate/load-balancers.md#when-a-site-goes-dark) of 10 or 30 s.
  One of them waited 57 s, with an HAProxy file that relied on [a TCP timeout](../bugs/balancers/haproxy-dark-upload-ends-late.md) and not on health checks; the run was not repeated.
- Nine idempotency keys got a second ID, because HAProxy had sent their first attempts to the other site. Its file no longer does that; the run was not repeated.
- One key got a second ID because it was [not yet synced](../../docs/use/uploads.md#where-the-state-is) when all servers lost power.

The run did not cover overload, clock steps, corrupt or old disks, real hard disks or a rollback. [The journal](../reviews/audit.md#fifth-round) has the details.

## The recovery model

| start | further faults | states | violations |
|---|---|---|---|
| a crashed writer, with 1,296 combinations of running, restarted, stopped, lost, old, torn and corrupt write replicas | 1 | 27 million | 0 |
| sealed replicas | 3 | 5 million | 0 |
| a stripe in one site | 3 | 25 million | 0 |

`-fixed-order` explores one order of the system's own steps; faults still come at every point. States are counted per start.
`TestModelFindsTheFaultsOfOtherRules` shows that each property can fail. The table's counts were recorded at commit `c03f53e`, whose rules and faults differ from today's; only the quick bounds run on every commit.
Drains, racks, trash and `accept-loss` are not modelled.

## Where the disk time went

This explains [the manual's older table](version-5-figures.md#other-rates-and-faults), and [the rows that have left it](version-5-runs.md#replaced-figures).

All rows but the last ran on one machine within half an hour, at commit `04b493e`. SeaweedFS's four runs shared one loaded cluster, between haystore's first and second.
`dark-site` ran at `b6a13d1`. The margin at 21 is thin: one run of `dc3e562` on another machine had a read p99 of 25.3 ms. Flash takes 1.08 bytes per byte stored at the peak; the target is 1.1.

| % of disk time | random reads | sequential reads | small writes | large writes | journal writes |
|---|---|---|---|---|---|
| haystore at 21 | 8.0 | 10.0 | 0.2 | 1.1 | 0.3 |
| haystore at 110 | 41.9 | 20.0 | 1.0 | 9.0 | 1.2 |
| SeaweedFS at 40 | 16.5 | 11.8 | 0.6 | 1.2 | 0.7 |

The time above the limit is mostly the seek back to background work after each image. The read p99 consists of these parts, by a trace of each read and a model of the disk:

| ms | at 21 | at 110 |
|---|---|---|
| a disk that serves only the reads | 21.7 | 32 |
| waits for the seeks and syncs of scrubbing and conversion | 1 | 5 |
| the kernel, two network hops and the generator | 2 | 4 to 5 |

[The journal](../decisions/store/disk-queue.md#what-that-model-missed) lists the designs that were tried for the missing 1.6 ms at 110.

### Counts

These are single runs of 60 s at `19d446b`, on 10 cores of a busy machine.

| profile | result | target |
|---|---|---|
| `cold-3`; `cold-60` | 0.99; 1.00 disk reads per cold read | 1.05: met |
| `flash-full`, `flash-stalled`, `flash-dead` | no request failed, and every object was read back | met |
| | upload p99s of 101, 90 and 62 ms, with dispatch lags of 9, 5 and 4 ms | 70: not established |

## CPU cost against the first release

```sh
haystore-lab compare --baseline ./haystore-973e8bc --systems haystore --scenarios equal-rate --rate 3000 --server-cores 4 --duration 4s --warmup 1s --preload 500
```

Medians and ranges of three alternating runs of a build up to `6802f9d`, without a failed request. Eight nodes and ten directory members shared 4 cores and one SSD of an idle VM with 32 vCPUs.

| `encrypt_site_data` | build | requests per CPU second | read p99, ms | upload p99, ms |
|---|---|---|---|---|
| true | haystore (default) | 1,539 (1,491-1,640) | 3.7 | 33 |
| true | `973e8bc` | 2,346 (2,273-2,637) | 3.4 | 40 |
| false | haystore | 1,702 (1,613-1,729) | 3.3 | 36 |
| false | `973e8bc` (default) | 2,492 (2,387-2,657) | 3.1 | 41 |

**A small cluster serves two thirds as many requests per CPU second as before; the target is no loss.** The largest cause is that each delete is now
committed at once, where `973e8bc` let it wait for up to 200 ms. That costs 9 ms of CPU time per delete at this rate, and less in a large site, where deletes share commits.
In one run of each build without deletes, haystore used 20% more CPU time than `973e8bc`, against 31% with them. Profiles put the rest in the relay and in the
checksum, which had no vector code in that build. [The journal](../decisions/directory/control-plane-cpu.md) has these runs.

Without encryption in a site, at 2,000 requests/s on a busy VM, haystore served 1,043 (1,043-1,196) requests per CPU second and SeaweedFS 4.53 served 742 (706-820).
**haystore thus uses 71% of SeaweedFS's CPU time; the target is 50%.** `973e8bc` used 63% in the same runs.

## Cost of cluster version 3

```sh
haystore-lab compare --systems haystore --scenarios equal-rate --rate 3000 --server-cores 4 --duration 10s --warmup 2s --preload 500 --repeats 1
```

Medians and ranges of three alternating runs on a VM with 32 vCPUs. The first, of `4475eda`, ran on a cold VM and was the worst.
All ranges overlap. The last two rows are from `bb06237`, before uploads with a key were hashed: three runs of 150 sequential uploads of 150 KB to `haystore dev --rtt 20ms`.

| | `4475eda` | `08c659f` |
|---|---|---|
| requests per CPU second | 1,196 (919-1,412) | 1,212 (1,199-1,379) |
| read p99, ms | 10.5 (6.2-151) | 8.6 (5.1-13.8) |
| upload p99, ms | 70 (51-494) | 63 (46-142) |
| mean upload without a key, ms | 24 (23-25) | 24 (23-24) |
| mean upload with `Idempotency-Key`, ms | 25 (24-25) | 46 (45-47) |

Those keys were random.

## Disk reads beside fio

[The journal](past-measurements.md#separate-machines) has the reads that reach a capped disk, beside fio. On an uncapped virtual
disk of an 8-core VM, a node reached 11,300 to 12,300 disk reads/s and fio 12,100 to 24,100, which shows neither a pass nor
a miss of the target of 95%. [store.md](../../docs/design/store.md#a-lost-index) has the rebuild of a lost index.

## Other operations

These ran at commit `58744a7` or earlier, on 2 x 4 nodes of `haystore dev`, not pinned. Each `haystore bench` run took 2 to 4 s.

| measure | result | target | command |
|---|---|---|---|
| image upload p50 at 20/s | 23.0 ms (22.9-23.1) | 21.4 ms: missed; five hops through TLS and the link emulator take 1.5 ms | `bench --mode upload --size 150KB --rate 20` |
| ranges of up to 1 MiB | 44,400/s (44,100-45,900), 21 GB/s | | `bench --mode range --size 4MB` |
| HEAD | 112,000/s (108,000-115,000) | | `bench --mode head` |
| 1 GiB upload | 1.81 s (1.78-1.81) | | `put` |
| 1 GiB download | 0.90 s (0.82-0.92) | | `get` |
| 10,000 uploads of 4 KiB | 0.76 s (0.72-0.77) | | `put --manifest` |
| 10,000 deletes | 0.77 s (0.71-1.02) | | `delete` with that manifest |

## The simulator

| bug | seeds of 32 that fail |
|---|---|
| `acknowledge-one-site` | 26 |
| `skip-sync` | 24 |
| `lease-never-expires` | 2 |
| `old-disk-truncates`: a restarted write replica's length counts as exact | 31 |
| `remove-damaged-shard`: without proof, even if it is the last | 1 |
| `remove-returning-shard`: a surplus shard goes whatever it holds | 1 |
| `bad-needle-blocks-repair` | 1 |
| `unsealable-after-site-loss` | 23 |
| `audit-trusts-records`: an unreachable node's shards count | 25 |
| `partitioned-leader-stays`: no handover in a partial partition | 23 |
| `ignore-directory-rollback` | 12 |

The counts were recorded at commit `482fb0e`, and that of `partitioned-leader-stays` at `29dc3c5`.

### Results

455 of 459 new seeds pass on builds from `69aad90` to `838a47c`; [two known issues](../reviews/unexplained-failures.md#new-seeds-of-the-simulator) can fail a seed. [The journal](../decisions/testing/simulator-coverage.md) describes the bugs that about 11,800 seeds on earlier commits found.

### Speed

A simulated hour of 2 x 3 nodes under faults (`-seed 2 -duration 1h`) takes 152 s of CPU on one core of a fully loaded AMD EPYC virtual machine, at commit `c39beec`. That misses the
target of 60 s, as does 99 s on an idle machine. A default seed simulates 278 s on average, in 14 s.

The profile is flat, and mostly the product's own work: Raft with its state machine and messages (21%), serving calls (21%), and the search for abandoned parts (7%).

## Cost of each feature

`BenchmarkFeatureCost` runs the mix at 1,500 requests/s on 2 x 8 local nodes, and uses one feature wherever it applies. The table has the servers' extra CPU time,
as the mean and standard error of 35 alternating rounds of 2 s on virtual machines with 8 cores. The target is 3%.

| feature | extra CPU time, % | cause |
|---|---|---|
| none, to show the noise | 2.8 ± 1.5 | |
| a TTL on every upload | 2.5 ± 1.5 | |
| a signed URL for every read | 3.8 ± 2.1 | |
| an open status page | 1.3 ± 1.8 | |
| a key on every upload | 5.1 ± 1.4 | measured with three calls per upload; a key takes seven calls and six syncs |
| a signed URL for every upload | 14.7 ± 2.0 | measured with three syncs per upload; a path takes six |

Signed uploads and keys miss the target. The others cannot be told from the noise.

## Screens in a dark site

A *screen* is 20 images of 100 KB that are requested at once. The target is that none fails or takes over 1 s, and that waits are normal after 2 s.

| front end | screens/s | failed screens, per outage | longest wait | longest wait after 2 s |
|---|---|---|---|---|
| HAProxy 2.6 | 78 | 0 | 0.88 s | 0.20 s |
| nginx 1.22 | 87 to 98 | 0, **1**, 0 | 0.43 to 0.51 s | 0.08 s |
| Go client | 70 | 0 | 0.67 s | 0.02 s |
| Go client | 147 to 282 | 0 in 14 | median **1.5 s**; 0.75 to 6.5 | median **1.4 s** |

Method: `BenchmarkScreensInDarkSite` stops the nearest site of 2 x 3 nodes and drops its packets, in a network namespace. The load is 70% of the rate at which the front end saturates a site
with one core; the third row has a fixed rate and two cores. The front end reaches both sites without delay, so add a few round trips for a real link. The last row ran on virtual machines with 8 cores.
There the other site, whose caches are cold, is slow to drain the backlog of the failover.

## Faults of the leader on a busy machine

| fault | what happens | writes resume after |
|---|---|---|
| SIGTERM | It transfers leadership first. | |
| killed, paused or cut off from the members | The others elect a leader. | 1.6 to 1.8 s |
| hung disk | The same. The member stops answering as leader once its Raft loop has been blocked for 1.5 s. It drops the Raft messages that find no room in 250 ms. | |
| slow disk | It transfers leadership after three consecutive appends of 0.5 s or more, at most once in 10 minutes. | |
| a read of its database gives EIO | It transfers leadership, at most once in 10 s. | |
| cut off from its nodes only, or from the other site only | It transfers leadership to a member that reaches them. | 2.9 to 3.4 s |
| cut off, in either direction, from the other site's leader or from a tenth of its nodes | It transfers leadership to a member that has been better connected for 2 s; for nodes, at most once in 10 minutes. | |

The times run until both sites have acknowledged a delete and opened a volume. They are from
`go test ./test -run '^$' -bench WriteOutageAfterLeaderFault -benchtime 1x`, twice, with a round trip of 20 ms, on a busy 32-core virtual machine.

## The disk emulator

| fio with `--direct=1`, per second | hard disk | flash disk |
|---|---|---|
| random reads of 4 KiB; at queue depth 16 | 79; 173 | 4,900; 65,000 |
| random reads of 148 KiB, and their p99 | 73, 23 ms | 2,900, 0.6 ms |
| random reads of 4 MiB | 29 | 920 |
| synced appends of 148 KiB | 28 | 430 |
| synced sequential overwrites of 148 KiB | 109 | 860 |

A flash disk serves one request at a time, at 550 MB/s for reads and 350 MB/s for writes. Its fio figures are those of the state `untimed`, without that limit.

## Profile of the mix

The ten directory members take a quarter of that. Of the nodes' time, encrypted transfers between them take 29%, thread scheduling 20%, appends 14%, writing responses 11%,
and verifying reads 5%. [journal/decisions/gateway/tail-at-peak.md](../decisions/gateway/tail-at-peak.md) and [journal/decisions/store/zero-copy.md](../decisions/store/zero-copy.md) list what was tried.
