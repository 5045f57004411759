# Past runs at scale

These runs are of `973e8bc` and earlier builds, with the commands of that time. [The manual](../../docs/reference/scaling.md) has the current figures.

## The directory under 2 x 1,500 simulated nodes

Ten real members hold 10 million volumes and 10 billion tombstones, a quarter of 40 billion objects: 9 GB on each. One
volume in 25 is a stripe of 100,000 needles, and the others are replicas of 64. Each simulated node has 12 disks, 14,400
copies and its own TLS connections. It sends heartbeats and inventories, follows the routes, and runs a store's real lease
client and a gateway's real delete batcher. It stores nothing and runs no job, and the time to mount its disks is left out.

```sh
haystore init --directory-a ADDRESSES --directory-b ADDRESSES
haystore-scale preload --config directory.toml && haystore directory --config directory.toml    # on each member
haystore-scale nodes --config node.toml --shard 0 --shard-count 2 --start-at TIME --member-urls URLS --output a0.json \
  restart:40s steady:30s:2000 deletes:10m:20000 burst:30s:100000                                # for each site and shard
haystore-scale report a0.json a1.json

scripts/directory-scale.sh BIN NEW_DIRECTORY 26000    # the same on one machine, at a hundredth of the size
```

Every member has a virtual machine (AMD EPYC family 26, 4 GiB per core): 8 cores in site a, and 4 in site b. Two more with
8 cores simulate each site's nodes. The link has a 20 ms round trip. All traffic passes through user-space tunnels, whose CPU
time is not in the figures. Deletes enter site a, one object each, on random gateways, and faults are applied there by
signals. The steady load is 2,000 deletes per second, and 5 volumes opened and sealed per second in each site. A lease lasts 40 s.

| | target | measured in site a; each run is listed |
|---|---|---|
| leader, idle | | 0.75 cores |
| leader, steady load | 2 cores | 1.5, 1.5 and 1.8 cores; followers 0.5 to 0.9; delete p99 0.12 s or less |
| 20,000 deletes/s, for 10 and 7.5 minutes | all, no late lease | none refused or failed; p99 at most 0.53 s; oldest lease 10 s; leader 2.3 to 3.3 cores |
| 100,000 deletes/s offered, for 20 and 30 s | no late lease | oldest lease 7 and 16 s; 31,400 and 29,200/s confirmed, the rest refused by `deletes_per_second` |
| leader killed: time without a confirmed delete | 3 s | 1.5, 1.4 and 1.4 s; no delete failed; oldest lease 19 s |
| leader paused | 3 s | 1.3 and 1.6 s; no delete failed; oldest lease 21 s |
| a member wiped, steady load | no disturbance | votes after 318 s, of which the load lasted 250; no election; slowest delete 0.19 s; leader 2.3 cores |
| a member wiped, 20,000 deletes/s | no disturbance | votes after 390 s; no election; slowest delete 0.64 s |
| all five members killed for a minute | | all stores lease from site b; oldest lease 19 s |
| a new gateway fetches the volume map | | 38 s |

| all 1,500 nodes of a site start at once, until all serve | target | site a | site b |
|---|---|---|---|
| with their saved tombstones | 60 s | 12, 13, 23 and 24 s | 13, 13 and 18 s |
| the same, while all members start too, with empty page caches | 60 s | 14 s | 24 s |
| **without saved tombstones**, on the preloaded state | | 111 s | 101 s |
| the same, after 16 million more deletes | | 171 s | 208 s |

With saved tombstones, all disks take new copies after at most 21 s. Until then up to 5% of a 40 s phase's deletes and some
heartbeats timed out, and site b once changed its leader. A start without saved tombstones reads 22 million bitmaps and
sends about 40 GB to the two simulating machines. Only the first start after an upgrade from a build without
tombstone files is of that kind.

After a site's restart, every gateway needs four new volumes. These runs of the phases `restart:20s open:25s:2000` had 100,000
preloaded volumes, 4 cores for every member, and three simulating machines per site:

| all 2 x 1,500 gateways open their volumes at once | until all take uploads | failed heartbeats and deletes |
|---|---|---|
| 20 ms link; three runs | 4.6, 5.9 and 7.3 s | none |
| 80 ms link | 11 s | 11 heartbeats |
| one leader is killed 2 s into it | 14 s | 1,240 and 124 |
| all nodes started a second before | 16 s | 5,134 and 269 |

Traffic follows changes. An idle node makes 1.3 calls per second (heartbeats, a renewal every 7 s, and long polls) and receives
no record. It receives 25 records per second under the steady load, and 164 at 20,000 deletes per second.

## 2 x 500 node processes

```sh
haystore dev --dir large --nodes-per-site 500 --racks 20 &
scripts/large-cluster-faults.sh ./haystore large
```

One run of commit `bc909a9`, on 30 cores of a virtual machine with 32 AMD EPYC cores, 125 GB and one disk. Tests ran on the other two.

| | target | 30 s after the start | 150 s after it |
|---|---|---|---|
| ready | 60 s | 7.2 s | |
| resident memory of an idle node | 40 MB | median 36 MB; **4 nodes above 40, up to 54** | median 34 MB; **1 node at 41** |
| CPU of an idle node, over 20 s | 0.5% of a core | median 0.37%; **the busiest had 0.58%** | median 0.36%; at most 0.43% |
| sockets of an idle node | bounded | median 21, at most 32 | median 15, at most 22 |

The largest nodes are probably the first to register, to which all gateways of the other site connect until their next sample of peers.
Three runs on an otherwise idle machine had, after 30 s, a median of 35 MB (at most 46) and of 0.16 to 0.22% of a core (at most 0.37%).

Under load, an earlier build had a median of 33 sockets per node, at most 291, and at most 1,922 per member.

Each phase is 12 s of the verified mix at 400 requests per second with 1% clips, without retries. Requests enter through
125 gateways of each site, which are chosen without regard to the holder. Clients avoid the gateways that a fault hits.

| phase | failed requests | image read p99 | image upload p99 |
|---|---|---|---|
| cold start | 0 | 14 ms | 176 ms |
| 20 ms link | 0 | 13 ms | 150 ms |
| 80 ms link | 0 | 11 ms | 96 ms |
| link cut for 5 s | no read; 46% of image uploads and 50% of deletes refused | 44 ms | |
| 5% of each site paused | 0 | 23 ms | 147 ms; the slowest took 2.9 s |
| 5% of each site killed | 0 | 25 ms | 86 ms; 2.8 s |
| a rack of 25 nodes killed | 0 | 13 ms | 44 ms; 2.3 s |
| site b restarted, 25 nodes at a time | 0 | 56 ms | 413 ms |

No answer was wrong. The history of 3,487 acknowledged uploads, 1,349
acknowledged deletes and 20,000 reads, recorded through all phases and audited afterwards, violates no promise. The
killed nodes returned before `repair_grace`, so this run does not cover the rebuilding of a rack.

## Growth, unequal disks and racks

```sh
unshare --mount scripts/growth.sh ./haystore grown 26000   # as root
```

This is one run, on a 32-core AMD EPYC virtual machine that other work shared.
Ten nodes per site, in four unequal racks, have disks of 200 and 400 MiB. They are filled to half, and four more nodes
join under 300 requests per second. No process restarts, and no request fails.

| | result |
|---|---|
| disk use after the fill | 46% to 54% |
| 10 s after the growth, all 14 nodes | 35% to 41% |
| 70 s after the growth | 39% to 42%, within 5% of the mean |
| appends to a new node, relative to the mean of the old ones of its size | 0.9 to 1.2 |
| appends to a large disk, relative to a small one | 2.1 |
| volumes with both copies in one rack | 0 |

## Separate machines

Every node, directory member and recorder has a virtual machine with 4 GiB per core, and the link has a 20 ms round trip.
Each node's machine also runs a generator, for its own gateway and three others, and reads go straight to a holder. Nothing is
retried. Each generator starts with 40 objects (100 for a dark site) and `store.cache_size` is 1 GiB, so reads come mostly from memory.

```sh
haystore bench --url OWN,URL,URL,URL --token TOKEN --preload 40 --concurrency 16 --duration 12s --start-at TIME -o NODE.json
haystore bench merge *.json
```

The generator and the network's user-space tunnel share each node's cores, and processors differ by up to a factor of two. The
figures show the trend with size, not a server's speed, and **no run meets the main number's limits on p99**.

### Goodput

![Goodput per node by cluster size](scaling-curve.svg)

Commit `961cf4e`, two cores per node, closed loop. The median and range are of three consecutive runs on one cluster.

| nodes | goodput | per node | of the smallest (target 85%) | failed requests |
|---|---|---|---|---|
| 2 x 8 | 6,905/s | 432/s (431 to 433) | | 0 |
| 2 x 32 | 26,586/s | 415/s (415 to 420) | 96% | 0 |
| 2 x 100 | 75,634/s (19 GB/s) | 378/s (377 to 384) | 88% | 7 of 2.7 million |

In a larger cluster fewer copies are on the generator's own machine, so more bytes cross two tunnels. That probably explains the decline.

### Faults

Each column is one run at `--rate 250` per node, which is Mipic's peak per server. The last has five nodes on each machine, at 30 each.
A phase lasts 16 s. One machine in 32, and at least one per site, is paused or killed, and clients avoid its gateways. A dark site is
partitioned and loses power, and the other site gets the reads of both. The last two columns are of commit `1be763b`.

| nodes, and cores per machine | 2 x 8, 2 | 2 x 32, 2 | 2 x 100, 2 | 2 x 32, 4 | 2 x 500 on 200 machines, 2 |
|---|---|---|---|---|---|
| goodput, healthy | 3,996/s | 15,986/s | 49,888/s | 15,992/s | 30,027/s |
| image read p99, healthy | 61 ms | 66 ms | 106 ms | 42 ms | 97 ms |
| image upload p99, healthy | 170 ms | 179 ms | 282 ms | 127 ms | 232 ms |
| failed: healthy | 0 | 0 | 0.004% | 0 | 2 requests |
| failed: paused | 0 | 0 | 0.002% | 0 | 2 requests |
| failed: killed | 0 | 0 | 0.06% | 0 | 2 requests |
| failed reads: link cut | 0 | 0 | 0.007% | 0 | 0 |
| failed: just after the cut | 0 | 0 | 0.03% | 0 | 5 requests |
| failed reads: dark site | **2.9%** | **2.1%** | **5.6%** | 0.06% | 10 requests |
| failed: 35 s after that site restarted | 0 | 0 | 0.01% | 0 | 9 requests |

Recorders outside both sites (`test/audit load`, `sweep` and `check`) ran through all phases. A cut's window begins once every machine
has applied it, which took up to 2.9 s. Cuts lasted about 25 s, less than a lease. The recorders skip the machines that are paused or killed,
except in the final sweep, so 918 of the 1,000 gateways got a write during the link cut.

| | 2 x 8, 2 | 2 x 32, 2 | 2 x 100, 2 | 2 x 32, 4 | 2 x 500 on 200 machines, 2 |
|---|---|---|---|---|---|
| acknowledged uploads | 1,352 | 5,301 | 16,093 | 5,297 | 16,194 |
| P1 to P3: lost, wrong or returning objects | 0 | 0 | 0 | 0 | 0 |
| P4: writes during a cut | 358 | 2,362 | 5,280 | 2,611 | 7,784 |
| of those, acknowledged | 0 | 0 | 0 | 0 | 0 |
| of those, refused later than 2 s | **3** | 0 | **3** | 0 | 0 |
| slowest write, counting from 5 s before a window | 3.2 s | 1.5 s | 3.2 s | 1.3 s | 1.5 s |
| P4: failed reads during a cut | **16** of 2,257 | **38** of 9,425 | **322** of 27,554 | 0 of 9,549 | 0 of 29,483 |

**Two cores do not carry a dark site's 466 reads per second.** All those violations fall in that phase. The busiest machines shed
requests, and those that wait for the CPU are refused late. With four cores, or less load, the recorders found no violation.

### 1,000 machines

One run of an earlier build had 2 x 500 one-core machines, with each directory member beside a node on four cores. In a closed loop it
served 138,297 requests per second (34 GB/s). That is 138 per node, and **84%** of 2 x 8 such machines, which ran a still earlier build.
The faults had 80 requests per second and node:

| phase (15 to 20 s each) | goodput | failed | image read p50 / p99 | image upload p50 / p99 |
|---|---|---|---|---|
| healthy | 80,008/s | 0.05% | 4.6 / 165 ms | 40 / 450 ms |
| one node of each site paused | 79,787/s | 0.02% | 4.3 / 93 ms | 37 / 232 ms |
| link cut | 73,698/s | 0.01% of image reads | 3.9 / 40 ms | refused |
| site a killed; b offered 149 reads/s per node | 73,589/s | 1.0% | 5.1 / 2,195 ms | |
| 55 s after all of site a restarted at once | 79,075/s | 0.36% | 8.4 / 451 ms | 89 / 1,447 ms |

No answer was wrong, and afterwards every volume had all its copies. Four recorders found no wrong bytes, wrong 404 or returning
object among 1,190 uploads. 43 of their reads got a retryable error. **P4 is not established on 1,000 machines,** only for 1,000 nodes
on 200. The cut took 15 s to reach all machines and the check's window began within that time, so it flagged 14 acknowledged writes and
7 refusals of up to 5 s. In the one record that was examined, all of them began before the cut was complete.

## The directory under 2 x 1,500 simulated nodes

Ten real members hold 10 million volumes and 10 billion tombstones. Each simulated node has 12 disks, 14,400 shards and its own TLS connections. It sends
heartbeats and inventories, follows the routes, and runs a store's real lease client and a gateway's real delete batcher. It stores nothing and runs no job.

```sh
haystore init --directory-a ADDRESSES --directory-b ADDRESSES
haystore-lab scale preload --config directory.toml && haystore directory --config directory.toml    # on each member
haystore-lab scale nodes --config node.toml --shard 0 --shard-count 2 --start-at TIME --member-urls URLS --output a0.json \
  restart:35s idle:10s steady:12s:2000 deletes:50s:20000 burst:20s:100000 idle:6s open:22s:2000     # twice for each site
haystore-lab scale report a0.json a1.json

scripts/directory-scale.sh BIN NEW_DIRECTORY 26000    # the same on one machine, at a hundredth of the size
```

This is one run, seen from site a, whose gateways delete. Each member has a virtual machine, with 8 AMD EPYC cores in site a and 4 in site b. Two
more simulate each site's nodes. The link has a 20 ms round trip, and all traffic passes through user-space tunnels.

| phase | target | result | leader's cores |
|---|---|---|---|
| all nodes start at once | 60 s | all serve after 12 s, and take new shards after 19 s; 7% of the heartbeats in 35 s time out | 3.2 |
| idle | | oldest lease 8 s | 1.8 |
| 2,000 deletes/s | 2 cores | p99 0.22 s | **2.8** |
| 20,000 deletes/s | all, no late lease | none refused or failed; p99 0.61 s; oldest lease 8 s | 3.4 |
| 100,000 deletes/s offered | no late lease | 31,800/s confirmed, the rest refused; oldest lease 10 s | 3.9 |
| all gateways open their volumes at once | | all take uploads after 7.7 s; no heartbeat or delete fails | |

That run predates the present transport, and its simulated fleet had shards in one rack that the leader could try to move. One later run had 100,000 volumes, all processes on one idle
machine with 32 cores, `GOMAXPROCS=8` and no link delay:

```sh
MODEL="--nodes-per-site 1500 --volumes 100000" scripts/directory-scale.sh BIN NEW_DIRECTORY 26000 cold:14s idle:5s steady:6s:2000 deletes:12s:20000
```

| phase | deletes' p99 | leader's cores |
|---|---|---|
| idle | | 0.7 |
| 2,000 deletes/s | 0.08 s | 1.8 |
| 20,000 deletes/s: none refused or failed, no late lease | 0.45 s | 2.3 |
