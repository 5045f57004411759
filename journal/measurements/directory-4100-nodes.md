# The directories under 2 x 4,100 simulated nodes

The question was whether one directory confirms 50,000 deletes/s at that size with no late lease. **These runs do not show that: no delete was confirmed.**

```sh
SHARD_COUNT=4 GOMAXPROCS=6 MODEL="--nodes-per-site 4100 --volumes N" scripts/directory-scale.sh BIN DIRECTORY 26000 restart:25s idle:6s deletes:20s:50000
```

Commit 48afb398, one run for each size. The ten members and the eight processes with the nodes shared one idle VM with 32 cores, on tmpfs, without link delay.

| volumes | a member's files, with its log | all nodes serve within 25 s | heartbeats that succeeded in the last 20 s | late leases |
|---|---|---|---|---|
| 100,000 | 159 MB | no | 62/s | 25 |
| 400,000 | 433 MB | no | 1,443/s | 0 |
| 1,000,000 | 945 MB | no | 0 | 41 |

The machine was 84 to 99% busy from the nodes' simultaneous start on, and the first run's directory reached term 7. So the runs cannot tell a limit of the directory from
a lack of cores. They do suggest that 4,100 nodes which time out and reconnect can keep a starved leader from ever finishing their registration. That was not profiled.
A first attempt with one process for each site's nodes ran out of its 20,000 descriptors.

Next: profile the start, and give the members their own machines. That is a question for a cluster.

The simulated deletes now carry their IDs, as a client's do, so they also load the delete history. `deletes_per_second` rose from 25,000 to 60,000, because the default
would have refused the target. The highest rate that a directory has confirmed is still 31,800/s, under version 3 and 2 x 1,500 nodes.

## On separate machines

The question: with 8 cores of its own, does a leader register 4,100 nodes that start at once, confirm 50,000 deletes/s with no late lease, and take back a wiped member under that load?
The smallest cluster for it has a machine for each of three members in a site, and two for each site's nodes.

Ten machines with 8 cores ran it. [The manual](../../docs/reference/scaling.md#the-directory-under-2-x-4100-simulated-nodes) has the final figures, from the trunk of 9 January at 15:34.

| attempt, with 1 million volumes | result | cause |
|---|---|---|
| first build with tenants' usage, two runs | 1,300 and 11,300 of 20,000 deletes/s; none of 50,000 | Counting read each volume's tombstones in the apply loop: 92% of that loop's time. |
| those reads bounded (54a736a4) | 50,000/s offered, none refused; p99 1.8 s | The apply loop takes 0.3 of the leader's 3 cores. Heartbeats and Pebble's compactions take as much each. |
| first run with a wiped member | no quorum | My script wiped two of the three members. Discarded. |

So the failure on one machine was a lack of cores. The report counts 45,000 to 48,900 successes a second, probably because it omits the calls that span two phases.

Still weak:

- **The start.** 29,000 to 53,000 heartbeats fail, the leader changed in three of six runs, and one leader logged 23,800 changes of health. In its first seconds 45% of its CPU reads unshared pages of the route feed, because a follower's first call and its retries have no `Wait`. Sharing those pages is untried.
- **A snapshot moves at about 80 MiB/s** through the tunnels, although `snapshot_rate` allows 256. At 9 million volumes a fifth of the deletes were refused meanwhile. That was not profiled, and the member's catch-up under load was not seen at that size.
- The leader's `/metrics` often takes over a second, so the report's figures of its CPU are wrong. The 3 cores are from a profile.

The state grows linearly, so 43 million volumes would take 38 GiB and a snapshot 8 minutes. The deletes' latency had begun to rise at 9 million, and three points do not show that 50,000/s holds at 43.
Nothing in these runs calls for sharding.
