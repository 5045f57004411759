# Past measurements

These tables stood in the manual. They left it because the code that they measured has since been replaced or changed, and they were not measured again.

## Checks of the promises

The recovery rules, the write path, the link's transport and admission control have all changed since.

These runs used a checker whose rules are now part of `internal/history`. [journal/audit.md](audit.md) lists what it found.

| run | commit | acknowledged uploads | violations |
|---|---|---|---|
| 62 minutes, unbroken | `bfb53d1` | 70,762 | none |
| four seeds, 20 minutes each | `1be763b` | 96,332 | none |
| 7 minutes | `bc909a9` | 8,089 | none |
| 7.5 minutes on 26 virtual machines, with power loss and partitions | `58744a7` | 7,486 | none |
| [a link cut and a dark site](past-scaling-runs.md#faults) on separate machines: 2 x 32 nodes on four cores, and 2 x 500 at a low load | `1be763b` | 21,491 | none |
| the same with 2 x 8, 32 and 100 nodes, whose two cores the dark site saturated | `961cf4e` | 22,746 | P4: 376 reads refused, and 6 writes refused late, after up to 3.2 s |

## Background work and degraded reads

Measured with the pacer that [the disk queue](disk-queue.md) replaced, and before the present [read policy](read-policy.md).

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

Measured before scans [read around damage](damaged-files.md).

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

Measured before deletes overlapped and control calls were [multiplexed](multiplexing.md).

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
