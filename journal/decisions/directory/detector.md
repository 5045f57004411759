# The directory's failure detector

## Problem

A paused or slow store must lose its new volumes within 4 s, with one heartbeat per second. Yet jitter, loss,
sub-second pauses, overload and a bad link must evict nobody. The figures are from the seeded simulation in
`internal/detector`, whose load and noise are invented, except for those under "On real processes".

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

## The false suspicions of disks

On 1,000 further seeds, 15 runs had a false suspicion: 10 of a disk and 5 from accusations. The disks' last syncs
confirmed the guess. A nearly idle disk has two or three syncs in its window, and two pauses made their median slow.

| rule | runs with a suspect disk |
|---|---|
| two slow heartbeats, or three if they repeat one value | 10 |
| two further syncs must finish between the heartbeats | 10: fast syncs counted too, and left the median slow |
| the last three syncs must all be slow, however old | 1; chosen, and detection is no slower |

The 5 from accusations remain.

## On real processes

- A store with only a slow network never became suspect. The simulated gateways keep calling it, but real ones avoid it
  after one lost hedge. A gateway now pings such a store for as long as its answers are slow, and reports those calls.
  It is suspect after 2.4 to 2.8 s.
- `BenchmarkNoise` made 8 healthy nodes suspect in 12 minutes, all during its bursts of overload: 5 by accusations, 2
  by their disks and 1 by silence. Overload reaches the nodes unevenly, and the busiest is slow by every measure. Nodes
  now report a queue for the CPU, and while several do, slowness evicts nobody. That left 3 in 13 minutes.

## The last false suspicions

On 8-core machines there were two kinds, and the logs' evidence told them apart.

**Silence at the start of an overload:** 3 in one `Overload/cpu` run, and 1 to 11 in each `Overload/link` run. For some seconds
a node has up to a thousand runnable goroutines and a quarter of a core. A heartbeat passes through that queue several
times, and Go has no priorities. The timeout is now 10 s for a node that last reported overload, and for all nodes while several have.

That left one suspicion in about 30 overload runs. With a `memory_limit` of 512 MiB, a node fell silent although neither it nor
two others had reported overload. Reads were failing for the queues of internal calls, which the shedder does not see. A busy node with
late timers now counts as overloaded. The next 12 runs had no suspicion, which is too few to prove that rule.

**Two pauses in a row.** Wrong guess: that the accusations in `Noise` came from its bursts. Replaying the benchmark's
seed put both suspicions of an 8-minute run outside them, each at the end of two pauses of one node, 500 ms apart. Peers avoid
a store after its first late answer, so they never see it answer quickly in between.

| option | verdict |
|---|---|
| longer accusations for all | three pauses span 4 s, which leaves nothing of the 5 s target |
| a fast ping refutes an accusation | would excuse a store whose reads are slow; not built |
| the node reports its own pauses, and accusations then need 8 s | chosen; costs five timer wake-ups a second |

The flag that suspends evictions for slowness needed a queue of 250 ms, but peers hedge after 10 ms. `IsBusy` now starts at 10 ms. It
has no measurement of its own: the suspicions that it addresses were seen on 2 cores, and those runs were not repeated.

| `Noise`, 1,680 requests/s | packet loss | suspicions |
|---|---|---|
| before, 8 minutes | none | 2 |
| without the pause report, 10 minutes, seed 2 | 1% | 0 |
| with it, 30 minutes, seeds 1 (as before) and 2 | 1% | 0; 0 |

Detection at 70% load stayed at 2.9 to 3.6 s for a pause, 1.6 to 2.6 s for a slow disk and 2.3 to 2.5 s for a slow network (three runs each).
