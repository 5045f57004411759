# Runs of cluster version 4

These accounts come from the manual, which keeps their commands and conclusions.

## Five simulated years

Each column is one run, scaled to the whole fleet, in which purges were rewrites. Small disks overstate the rebalancing.

| | target | 0.1 PB a day | 0.5 PB a day |
|---|---|---|---|
| live bytes at the end; use of the disks in the last year | | 139 PB; 52% | 694 PB; 89% |
| longest wait of a job, divided by the scale | no growth | 6 minutes, in the first two years | 13 minutes, in the second year |
| oldest unerased delete | 30 days | 27.6 days | 27.7 days |
| slowest rebuild of a disk | 2 hours | 0.4 hours | 1.4 hours |
| cold bytes in stripes | 99% | 99.99% | 99.99% |
| volumes at the end | | 12 million | 43 million |
| volumes sealed by a restart, in five years | none that last | **8 million** | **18 million** |
| shards on a node | | 41,000 | 47,000 |

**Volumes, files and routes grow with restarts.** The table has uploads at every gateway (`-lifetime.upload-gateways 10000`). With the default of [192 in each site](../decisions/gateway/upload-gateways.md), four years at 0.1 PB a day leave 1.18 times the volumes that the uploads would fill (`-lifetime.nodes 375 -lifetime.sample 48`). A volume that holds nothing is dropped, but small volumes with live objects are [not packed](../decisions/directory/dropped-volumes.md) together.

With purges in place, one run at 0.5 PB a day with `-lifetime.sample 64` gives this background transfer for a hard disk, in TB. The target is 350, and the rating 550.

| year | disks' use | total | scrubbing | purges | compaction | other jobs | total if the disk were 100% full |
|---|---|---|---|---|---|---|---|
| 1 | 29% | 181 | 62 | 34 | 20 | 66 | **460** |
| 2 | 81% | 304 | 190 | 35 | 20 | 58 | **360** |
| 3 | 88% | 296 | 210 | 22 | 13 | 51 | 330 |
| 4 | 88% | 282 | 214 | 16 | 9 | 43 | 313 |
| 5 | 89% | 273 | 216 | 13 | 7 | 37 | 303 |

`go test ./test -run XXX -bench 'PurgeTransfer|EraseAccount' -benchtime 1x -erase-volumes 1000` measures the first two rows below.

| on a running cluster; one run each | result |
|---|---|
| 47 deleted images in a stripe of 1,188 MiB, on ext4 | a site transfers 175 MB to purge them, and 5,011 MB for a rewrite |
| `admin erase --wait` of 1,000 photos in as many stripes, with 2 x 8 nodes on three shared cores and tmpfs | 165 s; the target of 5,000 in ten minutes is **not shown** |

## The rebuild drill

[The rebuild drill](../../docs/develop/benchmarking.md#the-rebuild-drill) ran with `--data 1000MiB --duration 40s`: 40 surviving nodes, 250 requests/s, and a link of 400 Mbit/s, 60 ms and 0.1% loss.
Each column has three runs on 10 to 12 cores of an AMD EPYC, with disks in memory. No answer was wrong.

| | target | 8 new nodes | 40 | 8, with faults |
|---|---|---|---|---|
| from their start to uploads within the limit, s | 60 | 2.2 to 2.5 | 2.3 to 2.4 | 2.2 to 4.2 |
| share of the budget of 200 Mbit/s in the first 40 s | 85% | 89 to 92% | 92 to 93% | 56 to 62% |
| bytes read across the link for each live byte, before 5% of headers | 1.1 | 1.01 | 1.01 to 1.03 | 1.02 to 1.04 |
| the survivor's image read p99, ms | 50 | 3.5 to 3.6 | 4.1 to 4.8 | 7.1 to 8.9 |
| image upload p99, ms | 110 | 96 to 107 | 94 to 103 | 12 to 13% get 503; the link is cut for 5 of the 40 s |

## The directory under 2 x 4,100 simulated nodes

Each column is one run, seen from site a, whose gateways delete. A site has three members and two simulators, each on a virtual machine with 8 cores. The link has a 20 ms round trip.
All traffic passes through user-space tunnels, and the processors' speeds may differ by a factor of two. No lease was late in any phase.

| | 1 million volumes | 3 million | 9 million |
|---|---|---|---|
| a member's state | 0.9 GiB | 2.7 GiB | 8.0 GiB |
| all nodes start at once: all serve after; all take new shards after | 30 s; **63 s** | 11 s; 44 s | 11 s; 57 s |
| 50,000 deletes/s for 40 s: refused or failed; p99 | none; 2.2 s | none; 1.8 s | none; 3.6 s |
| a member is wiped under that load: it has its snapshot after | 14 s | 33 s | 104 s, 40 s after the load ended |
| deletes refused or failed meanwhile | none | none | **20%** |

## Goodput by cluster size

These are closed loops through random gateways, on virtual machines with AMD EPYC cores and a 20 ms link. Their network's user-space tunnels take more CPU time than the nodes,
so the figures show the trend with size, and not a server's speed. They predate cluster version 4; [the journal](cluster-size-runs.md) has each run.

| nodes | machines | commit | requests/s for each machine | share of that on 2 x 8 machines (target 85%) |
|---|---|---|---|---|
| 2 x 56 | 112, with one core | `1867aac` | 70, 80 and 83 | **83%**; 92% if reads go to a holder |
| 2 x 500 | 200, with two cores | `8db6615` | 130 | **69%**, or **43%** against one node on each machine |

A larger site forwards almost every read, and its slowest machines hold up clients that choose gateways at random. The provided [balancer configurations](../../docs/operate/load-balancers.md) choose by the number of connections instead.

**No rate met the limits of 25 ms for image reads and 70 ms for uploads at these sizes.** At 10 requests/s for each node, the p99s were 38 and 92 ms on 2 x 56 nodes, and 65 and 136 ms on 2 x 500.
At that rate, 2 x 500 nodes kept P1 to P4 through a paused node, a link cut, a site's power loss and the loss of a rack, which took 63 s to repair.
