# Runs by cluster size

These accounts stood in [the manual](../../docs/reference/scaling.md), which keeps their main figures. [scaling-runs](scaling-runs.md) has the questions behind them.

## Goodput by cluster size

The same 112 virtual machines, with one AMD EPYC core each, ran seven clusters of 2 x 8 nodes and one of 2 x 56. The load alternated between the small clusters and the large one. There are 28 generators on two-core machines
of their own, with 16 clients for each node. Each directory has one member, and the link has a 20 ms round trip. This is commit `1867aac`, with measurements of 6 or 7 s.

```sh
haystore bench --url GATEWAYS --token TOKEN --route any --preload 80 --concurrency 64 --duration 7s --start-at TIME -o NAME.json
haystore bench merge *.json
```

A node used a fifth of its core. The network's user-space tunnels and the hosts took most of the rest, so the figures show the trend with size, and not a server's speed.

| requests go to | 2 x 8, requests/s for each node | 2 x 56 | ratio (target 85%) |
|---|---|---|---|
| a random gateway of the site | 79, 90 and 104 | 70, 80 and 83 | 89%, 89% and **80%** |
| the same eight gateways in both clusters | the same runs | 83, 93 and 94 | 105%, 103% and 91% |
| a holder (`--route direct`) | 195 | 178 | 92% |
| a gateway that is no holder | 93 | 84 | 90% |

Goodput rose from run to run, and the large cluster always ran later. Against the small clusters' runs before and after, the first row is **83%** and the second 95%. The loss has two causes:

- **More reads are forwarded.** Among 8 nodes a gateway holds a quarter of the objects, and among 56 almost none. Each request then takes about a tenth more network bytes. That cannot grow much further.
- **The slowest machines hold up a closed loop** whose clients choose gateways at random. The provided [balancer configurations](../../docs/operate/load-balancers.md) choose by the number of connections instead.

In the first row, saturated gateways of the large cluster refused 0.6 to 1.2% of the reads. No answer was wrong.

| open loop, requests/s for each node | image read p99 (limit 25 ms) | image upload p99 (limit 70 ms) | reads that waited for a handshake (target 1%) |
|---|---|---|---|
| 2 x 8 at 40 | **77 ms** | **171 ms** | |
| 2 x 56 at 40 | **82 ms** | **187 ms** | 0.3% |
| 2 x 56 at 40, without clips | **35 ms** | **88 ms** | 0.2% |
| 2 x 56 at 10 | **38 ms** | **92 ms** | 0.3% |

The tail hardly depends on the size. A read takes 10 ms through these tunnels at the median, and a clip delays everything behind it in its machine's tunnel. In the saturated closed loops, 0.8 to 1.5% of the reads
waited for a handshake, and 5% in the cluster's first seconds of reads.

## 2 x 500 nodes on separate machines

One run of commit `8db6615`. Each of 200 virtual machines with two cores runs five nodes, in racks of five machines. Each directory member and each of 40
generators has its own machine with four cores. The link has a 20 ms round trip. `repair_grace` is 30 s, and each node has a `memory_limit` of 1,500 MiB and a record cache of 128 MiB.

```sh
haystore bench --url 25_GATEWAYS --token TOKEN --route any --preload 60 --concurrency 100 --duration 9s --start-at TIME -o NAME.json
haystore bench merge *.json
```

Nothing is retried, and reads come mostly from memory. The network's user-space tunnels take more of each machine's cores than its nodes do, and processors differ by up to
a factor of two. So the figures show the trend with size, and not a server's speed.

### Goodput

Each row is three consecutive closed loops of the same build after a warm-up, with 20 clients for each machine. The small clusters have a generator for every four machines.

| nodes | machines | goodput | for each machine | the large cluster's share of that (target 85%) |
|---|---|---|---|---|
| 2 x 500 | 2 x 100 | 25,999, 25,086 and 26,072/s; 0.06% failed | 130/s | |
| 2 x 40 | 2 x 8 | 2,993, 3,028 and 3,193/s | 189/s | **69%** |
| 2 x 8 | 2 x 8 | 5,018, 4,694 and 4,841/s | 303/s | **43%** |

The [two causes above](version-5-figures.md#goodput-by-cluster-size) probably apply here too, and a machine with five nodes has five times the connections and idle traffic. This run did not separate them.

**No rate met the limits of 25 ms for reads and 70 ms for uploads.** The p99 of image reads and uploads was 45 and 87 ms at 2 requests/s for each node, 65 and 136 ms at
10, and 282 and 596 ms at 20. On 2 x 8 such machines it was 29 and 62 ms at 2 requests/s, and 35 and 93 ms at 10.

### Faults

The load is 10 requests/s for each node, and generators avoid a gateway whose `/readyz` fails. Site a's generators lost power with it, so the last two phases have
only site b's.

| phase | goodput | failed reads | failed writes | image read p99 | image upload p99 |
|---|---|---|---|---|---|
| healthy, 20 s | 9,986/s | 1 | 0 | 56 ms | 119 ms |
| a node paused for 50 s | 10,003/s | 17 | 1 | 59 ms | 132 ms |
| the link cut for 60 s | 9,329/s | 0 | all refused | 42 ms | |
| 7 to 27 s after the cut | 9,987/s | 0 | 0.4% | 74 ms | 281 ms |
| site a without power for 60 s; twice the load on b | 9,328/s | 0 | all refused | 42 ms | |
| 33 to 53 s after site a restarted | 4,985/s | 0 | 1.0% | 56 ms | |
| a rack of 25 nodes lost, 80 s | 4,993/s | 0.04% | 0.9% | 139 ms | |

After the cuts, the test network did not reconnect one machine of each site to the other site. Their gateways refused writes, and account for 45 of the 47 refusals that the
recorders saw in those phases. The generators do not check `/readyz/uploads`. The lost rack left 612 volumes with one replica, and the audit passed 63 s after the loss.

Four recorders outside the sites sent requests to all 1,000 gateways throughout. Afterwards, with the link cut and the rack still dead, they read every object from each site.
They ran the predecessor of `haystore-lab history`. Their complete records have no violation:

| promise | checked |
|---|---|
| P1, P2 | 8,810 acknowledged uploads and 140,000 reads |
| P3 | 3,008 acknowledged deletes, and 17,084 reads more than 60 s later; an object stayed visible for at most 0.14 s |
| P4 | 4,470 writes during the cuts: none acknowledged, and all refused within 0.59 s; 53,975 reads that had to succeed |

## 2 x 500 nodes on one machine

```sh
haystore dev --dir large --nodes-per-site 500 --racks 20 &
for step in 500:10s 1000:6s 2000:20s; do
  haystore bench --cluster large --rate ${step%:*} --duration ${step#*:} --preload 100 --route any --clip-fraction 0.01
done
```

This is one run on an idle VM with 32 AMD EPYC cores, whose memory had been touched beforehand. The cluster was ready after 7 s, and an idle node used 1.9 ms of CPU time a second.
No answer was wrong. The target is that under 0.1% of the requests fail.

| load through all gateways | failed | image read p99 | image upload p99 |
|---|---|---|---|
| 500/s, the first load after the start | **0.2%** | 7 s | |
| 1,000/s | 0 | | |
| 2,000/s, with 40 to 50% of the CPU idle | 0 of 40,263 | 9 ms | 112 ms |
| 2,000/s, started when a cut of 5 s is healed | 0 of 23,830 | 38 ms | 102 ms |

**The first load overloads the machine for some seconds,** because all 1,000 gateways open their volumes and connections at once. Raise the rate in steps.

In an earlier run, one gateway with a `memory_limit` of 4 GiB read objects of all gateways at the peak rate of 233/s. In three successive periods of 8 s, it began
handshakes for 19%, 1.0% and 0.2% of its reads; the target is 1%.

`scripts/large-cluster-faults.sh` injects faults into such a cluster at a lower load, and `scripts/growth.sh` adds nodes to a small one.
