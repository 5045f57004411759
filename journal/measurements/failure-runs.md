# Runs under failures and overload

These accounts stood in [the manual](../../docs/reference/failures.md), which keeps their main figures. No run returned a wrong answer.

## Method

The benchmarks in `test/` start 2 x 8 nodes, both directories and a 20 ms link as processes on one machine. The load is
open-loop and never retries. It is the production mix, and each read goes to a random live gateway, so most take a hop.

```sh
benchmark="taskset -c 4-7 go test ./test -run ^$ -benchtime 1x -timeout 1h -v -load.node-cores 0-3"
$benchmark -bench Peak
$benchmark -bench StoreFault -load.peak 1200
```

Faults run at 70% of `-load.peak`. `-load.duration` changes a fault's length, and `-load.set` the cluster's settings.

Unless a section says otherwise, each run had its own virtual machine with 8 AMD EPYC cores, 4 of them for the nodes, and a load of 840 requests/s. Its memory was
touched beforehand, because the first use of a page is slow there. The hosts are shared, so the peak varies widely: three machines reached 1,920 to 2,731 requests/s.
**Bold** figures miss their target.

## One store

A gateway does not wait for the detector. It *hedges* an overdue [read](../../docs/design/background-work.md#choosing-the-source-of-a-read) or
[append](../../docs/design/architecture.md#upload): it also sends it to another replica or volume, and takes the first answer. A slow request's log line names each attempt and its stores.

`BenchmarkStoreFault` compares a fault of 20 s with a healthy run just before it. The data was on tmpfs, and each cluster had 8 of a machine's 32 cores; for the paused store, that machine had other load.
The second figure of a cell is for `gateway.reader.peer_history = false`, which imitates a large site, where a gateway rarely asks the same store twice.
Each figure is the worst of its runs.

| | target | paused | killed | 200 ms per I/O | 200 ms per network read |
|---|---|---|---|---|---|
| runs | | 4; 3 | 2; 2 | 4; 4 | 2; 2 |
| failed requests | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| worst second's goodput, % | 95 | 98; 98 | 99; 99 | 99; 99 | 99; 99 |
| slowest image request, ms | 250 | 199; 187 | 67; 105 | 95; 128 | 231; 226 |
| image upload p99 against healthy | 1.5 | 1.30; 1.39 | 0.82; 0.86 | 1.19; 1.41 | **8.3**; 1.10 |
| suspect, so no new volumes, after | 5 s | 3.4 s | 3.1 s | 3.2 s | 3.9 s |

The p99 of a run is its twelfth slowest upload, so a few more delayed uploads change that ratio greatly. The other run of the last column had 1.12.

**The targets do not hold while the healthy nodes lack CPU.** The table leaves out 12 runs with a paused or killed store, during which the host withheld
the cores. No request failed in them, but 11 had an image over 250 ms, and the slowest took 5.5 s. [The journal](../decisions/gateway/gray-store.md) has the causes, and runs in which
a lack of CPU made requests fail. [performance.md](version-5-figures.md#hard-disks) has these faults on hard disks.

## A paused node and background work

`BenchmarkDegradedPeak` finds the highest rate within the latency limits while one node is paused, and `admin scrub --all` and `admin compact --all` are
repeated every 2 s. It alternated with `BenchmarkPeak` in eight pairs, with `-load.peak 2500`, data on tmpfs, and 8 of 32 cores for each cluster.

| | target | healthy | degraded | degraded against healthy |
|---|---|---|---|---|
| requests/s | 85% | 2,180 to 3,374 | 2,180 to 3,578 | **82%** in the median pair (65 to 120%); 86% by the means |
| requests per CPU second, median | | 845 | 669 | 79% |

The stores scrubbed 420 to 590 MB/s on their 4 cores, which is the likely cost. They rewrote at most 5 MB/s, so these runs say little about compaction.

## A viral clip

Gateways [get a hot clip from each other](../../docs/design/background-work.md#choosing-the-source-of-a-read). The first column has 2 x 64 nodes of `haystore dev` on 8 cores, and
three to six runs of `haystore bench --mode read --keys viral --size 4MB --preload 1 --route any --single-site --rate 150 --warmup 0s --duration 2s`.
The second is `TestNoMachineSendsAViralClipToManyGateways`, which runs the real readers in virtual time, with one holder and interfaces of 10 Gbit/s.

| a clip of 4 MB reaches all gateways in 2 s | 64 gateways | 1,500 gateways, simulated |
|---|---|---|
| fetches per gateway, once the clip is hot | 1 | 1 |
| read from the holders | 96 to 128 MB | 80 MB |
| sent by any other machine | | at most 88 MB |
| the clip's reads | p99 of 29 to 171 ms | at most 37 ms |
| other images | p99 of 6.4 ms; 6.2 without the clip (one run) | wait at most 31 ms for an interface |

## Detector

One run of two minutes each, on 8 cores of a busy machine:

| case | target | measured | benchmark |
|---|---|---|---|
| a jittery link, a random process paused every second, and saturated cores for 10 s a minute | no false alarm | no suspicion, sealed volume or "link is down"; 0.25% of the requests were refused for lack of CPU | `Noise` |
| a store is paused every other 10 s | no failed request | none; the slowest image took 190 ms, and the store was readmitted once in six pauses | `FlappingStore` |

## Directory and site

Three runs of each row. [load-balancers.md](../../docs/operate/load-balancers.md#when-a-site-goes-dark) shows a dark site from an application's side.

| case | target | measured | benchmark |
|---|---|---|---|
| the leader is paused or killed | no failed read or upload | none, nor a failed delete | `LeaderFault` |
| writes resume after that | 5 s | 1.4 to 1.7 s | `WriteOutageAfterLeaderFault` |
| the leader is cut off from the members, its nodes or the other site | 5 s | 1.8 to 2.9 s | the same |
| a site is dark for 50 s, and a store or the leader of the other is dead | readable; refusal in 2 s; resumption in 5 s | no failed read; 1.1 to 1.2 s; 0.4 to 0.5 s | `DarkSite` |

## Deletes

One run of each row.

| case | target | measured | benchmark |
|---|---|---|---|
| from the acknowledgement until all 16 gateways answer 404 | p99 under 2 s | 0.96 s | `DeleteVisibility` |
| median latency with a 20 ms link, at 1, 2, 16, 256 and 1,024 clients of one gateway (32 idle cores) | 40 ms | 27, 26, 29, 34 and 36 ms | `DeleteLatency` |
| with a 60 ms link (medians of three machines with 8 cores) | 80 ms | 70, 70, 72, 75 and **82** ms | the same |

Above 2,500 calls a second, the leader spaces its gateways' calls. At 20,000 deletes/s from 1,500 gateways, the median is therefore **223 ms**.

A holder that is cut off from every process serves a deleted object until its lease ends, after 40 s.

## Overload

Measured with 2 x 4 nodes on one core per site, 40 KB objects on tmpfs, and up to 12,000 clients that time out after 2 s and retry at once. The capacity is that of a closed loop, 5,500 to 8,200 requests/s,
and the base load is 70% of it. Each cell has three runs, and misses are bold. `haystore-lab compare overload` runs such events with production sizes.

| event | during it; target 90% | reads afterwards, % of the base load | uploads afterwards |
|---|---|---|---|
| 3 times the capacity | **83**, 100, 99% of the capacity | 100, 99, 100 | 99, 101, 99 |
| a site is dark for 20 s | 100, 134, 107% of one site's capacity | 108, 102, 101 | 209, 283, 253 |
| every process restarts | no read for about 7 s, of which the directories wait 5 s for signs of a rollback | **41**, 96, **85** | **49**, **87**, **85** |

A share above 100% afterwards is the backlog draining.
With production sizes, 3 times the capacity gets 85 to 87% of it, and 10 times 79 to 115%. The image read p99 is 0.9 to 1.1 s beside a backfill, and 0.2 to 0.4 s beside 2,000 players, against a target of 50 ms.
[The journal](../decisions/gateway/batch-pacing.md) has those runs and their limits.

[link.md](../../docs/design/link.md#measurements) has the figures for a link that is offered three times its capacity.

With every node paused for 300 ms of each 2 s, no request failed (`BenchmarkContendedCPU`, three runs).

## Slow clients

`BenchmarkSlowClients/at-once` starts 1,000 uploads and 1,000 downloads of 4 MB together, each at 50 KB/s, through one gateway with 2 GiB. The table shows that gateway's other traffic,
250 requests/s. No slow transfer failed, and its memory peaked at 1,271 MiB. This is one run, without the limiter `clip_reads`, with all nodes on 4 cores and one shared disk.

| | before | first 10 s | during the transfers | 10 s after their last byte |
|---|---|---|---|---|
| image read p99, ms | 4 | **200** | 6 | **233** |
| image upload p99, ms | 35 | **231** | **201** | **646** |
| failed requests | 0 | 0 | 0 | **10** clip uploads |

The first and the last seconds each move 4 GB between the gateway and the stores. The variant `gradual` spreads that over 40 s, and has not been measured.

## A cut during overload

`BenchmarkCutDuringOverload` cuts the link after 10 s at 4,800 requests/s, about three times the capacity. In the next 2 s it sends 128 more uploads of
150 KB, 4 MiB and 17 MiB, and times their responses. Four runs over its three variants, with 2 cores of a busy 32-core virtual machine for the nodes:

| | target | measured |
|---|---|---|
| the median gateway refuses after | 2 s | 1.10 to 1.14 s |
| the slowest of 16 | 2 s | 1.33 to 1.46 s |
| slowest response to an upload | 2 s | 1.31 to 1.52 s |
| false "link is down" before the cut | 0 | 0 |
