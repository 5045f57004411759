# The directory's failure detector

## Problem

A paused or slow store must lose its new volumes within 4 s, with one heartbeat per second. Yet jitter, loss,
sub-second pauses, overload and a bad link must evict nobody. All figures below are from the seeded simulation in
`internal/detector`, whose load and noise are invented. None is from real stores.

## Silence

A fixed 3.5 s, plus up to 0.25 s until the next evaluation. An accrual detector was not built: the target leaves no
room to wait longer, and a pause on each side plus a retransmission leaves none to wait less.

## Slow disks

A disk is slow if its median sync takes at least 150 ms and three times the site's baseline, in two heartbeats. The
baseline took four attempts, each run on up to 30 simulated half-hours of 16 nodes in which overload starts and ends
every 30 s:

| baseline | result |
|---|---|
| the 67th percentile of all disks (factor 4) | evicts in the first run: overload reaches the medians of lightly used disks seconds apart, and the first ones stand out |
| the worst disk of each node, without the top tenth of nodes | still evicts in the first run, for the same reason |
| the same, counting pending operations too | evicts in 1 of 30, now when overload ends and one median is stale |
| the same, falling with a time constant of 5 s | 0 of 30; chosen |

The price is that a fault is found later for some seconds after an overload, and that slow disks on more than a tenth
of the nodes (two, in a small site) at once count as overload. The store's median covers five syncs: with 32, a busy
disk that drops to 2.5 syncs a second would report a fast median for up to 3 s.

## Accusations

Two machines must each report at least 75% slow calls for three heartbeats. A reporter counts only if it finds as many
stores normal as slow, and a site's reporters count only while under 20% of their calls to other stores are slow.

- Wrong guess: measuring that background in slow *reports*. A link that slows 60% of calls makes few reports reach
  75%, so it looked healthy and evicted a store. It is now measured in calls.
- On 300 unseen seeds, 7 runs had a false suspicion: 4 from accusations and 3 from disks. Accusations are now dropped
  while the background is high, and need one more slow call per percent of background. The model also gained the
  store's one-second probe of a disk that looks slow. On 300 further seeds, 2 runs (in 2,400 node-hours) made one
  disk suspect, and none a node. Their latencies, 0.5 and 0.7 s, suggest two pauses in a row on a nearly idle disk.
- A majority of reporters was rejected, because readers of cached data stay fast when writes are slow. A quarter is
  enough.

## Readmission

Probation lasts 2 s, 15 s, 30 s, 1, 2, 4 and then 10 minutes, one step per episode, and five healthy minutes undo a
step. Plain doubling from 2 s would readmit a store that fails every other 10 s three times before probation outlasted
its good period. Slowness that only peers see vanishes once the store gets no traffic, so probation cannot test it;
such an episode takes three steps.

## Results

| case | worst of the seeds |
|---|---|
| paused store, with and without traffic | suspect after 3.15 s and 3.75 s (200 seeds each) |
| 200 ms per I/O on a store; on its network | 2.95 s; 3.1 s (200 seeds each) |
| 200 ms per I/O on one disk of twelve | 3.95 s, and the node stays healthy (100 seeds) |
| fails every other 10 s for 10 minutes | readmitted once; twice if only peers see the fault (20 seeds each) |
| clean restart | healthy 2.35 s after it returns |
| 1,500 nodes with 12 disks and 32 peer reports each | 23 ms of CPU per second (`BenchmarkSiteSecond`, real time) |

The simulated gateways keep calling a slow store until it is suspect. Real ones steer around it sooner, so they report
fewer slow calls, and a store whose only fault is its network may take longer to become suspect.
