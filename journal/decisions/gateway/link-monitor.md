# Noticing a cut link on a saturated gateway

## Problem

P4 allows 2 s. At three times the peak, the slowest gateway refused uploads up to 3 s after a cut, and gateways reported outages
that did not exist. The monitor counted five ticks of a sleeping goroutine without a reply. Each probe was an ordinary call in its
own goroutine, with a timeout of 2 s, and went to one peer, or to four after a silent tick.
[admission-control](admission-control.md) has three earlier changes that failed.

All runs below had 8 cores of a shared 32-core EPYC machine, 4 of them for 2 x 8 nodes, at 7,200 requests/s.

## Cause

One traced run of `BenchmarkOverload/link`, 20 s, with 12 false alarms. The kernel's receive time (`TCP_INFO`) splits a probe's latency.

| ms | p50 | p90 | p99 | max |
|---|---|---|---|---|
| a tick is late by | 1 | 42 | 320 | 1,113 |
| a reply lies in this gateway's socket | 4 | 176 | 820 | 2,816 |
| the link, and the peer's run queue | 29 | 266 | 1,221 | 4,272 |
| an append or a probe, until its reply is handled | 47 | 659 | 3,597 | 12,972 |

- Late ticks add up, and delay a true verdict.
- Replies are read later than ticks run, which causes false ones. Go runs a goroutine that a timer wakes next, but puts one that the network
  wakes on the global queue.
- Probes dialed 317 times, because they shared a pool with remote reads and a timeout closes a connection. A handshake passes both
  run queues several times, and many of the 87 failed probes ended in one. Each failure also replaced all four peers.
- With one probe in flight per peer, a delay of d leaves the evidence up to 2d old.
- Appends are no substitute: they queue for seconds.

Dead or stale peers, an earlier guess, played no part here. Nor did the link's queue, but the emulator shares its bandwidth fairly between
connections. A link with one deep queue was not measured.

## Options

| option | verdict |
|---|---|
| elapsed time instead of ticks, alone | not built: replies that wait 0.8 s to be read would cause more false alarms |
| TCP acknowledgements as evidence | not built: they bypass both run queues, but a `link_proxy` sends them during a cut, and so does a hung peer |
| probe the other site's directory, which has no client load | not built: 1,500 gateways on five members, and it answers while every node is dead |
| a thread of its own in a blocking read | not built: it needs a processor on return, and waits for one on the global queue |
| **persistent connections, pipelined probes, polled replies, and requests that run an overdue poll** | chosen |

The parts were built together, so only these steps have their own figures:

| step | slowest verdict, s | false alarms |
|---|---|---|
| the design, with one mutex for peers and evidence, and a timeout of 1.1 s | 1.95, 1.62, 1.44 | 0 |
| atomic variables for all that requests touch, and logging outside the mutex | 1.46, 1.64 | 0 |
| the same on half of the cores | 1.56 | 0 |
| a timeout of 0.9 s | 1.28 to 1.41 | 0 |

Polls are now late by 90 ms at the p99. But more than 1% of them are preempted midway, for up to 2.5 s, so a poll excludes no other: it is
elected by a compare-and-swap, and skips a peer whose lock is held. A first trace wrote to a file inside the poll, and so caused
much of the delay that it showed.

With 1.1 s, one response took 2.02 s. The timeout could fall, because in 7,382 polls of two overloads no probe of a busy gateway was followed by
more than 0.7 s of silence.

## Result

Old and new alternately, three times:

| | old | new |
|---|---|---|
| slowest verdict, both directions, s | 1.74, 2.78, 1.99 | 1.32, 1.32, 1.28 |
| slowest verdict, one direction, s | 2.01, 2.57, 2.29 | 1.29, 1.41, 1.32 |
| slowest response, both directions, s | 1.83, 2.79, 2.28 | 1.68, 1.77, 1.45 |
| slowest response, one direction, s | 2.04, 2.57, 2.29 | 2.33, 1.71, 1.82 |
| responses after 2 s, of 768 | 19 | 1 |
| false alarms in those six runs | 9 | 0 |
| false alarms in `Overload/cpu` | 1, 9, 2 | 0, 0, 0 |
| false alarms in `Overload/link` | 5, 1, 14 | 0, 0, 0 |
| goodput in `Overload/cpu`, % of the peak | 162, 152, 150 | 164, 150, 131 |
| goodput in `Overload/link` | 155, 150, 168 | 168, 181, 188 |

The late response came a second after the last gateway's verdict, so the request itself waited. The run with 131% coincided with a load
average above 70 on the machine; whether that explains it is not established.

The emulator's cut drops no packets. So one run of each version also dropped those from the link's ports, with
`ip rule add ipproto tcp sport PORT blackhole` in a network namespace. The new one still had the timeout of 1.1 s.

| | old | new |
|---|---|---|
| idle gateways, one of them restarted during a cut of 8 s; 150 KB, 4 MiB and 40 MiB: slowest refusal | 1.03 s | 1.22 s |
| the last gateway takes uploads again after | 1.65 s | 1.65 s |
| uploads and deletes during a cut of 30 s under load: slowest refusal | 1.17 s | 1.37 s |
| the last gateway takes uploads again after | 1.06 s | 0.55 s |

## Details that matter

- **Silence begins with the first unanswered probe,** and a reply answers only the probes up to its own request. That covers the first upload
  after idleness and late replies in a one-way cut, without the earlier allowance of 400 ms.
- **A verdict needs four polls,** so a pause of the whole machine is no outage.
- **Every poll probes all four peers.** Starting with one would spend 200 ms of the timeout. An active gateway sends 20 probes a second
  instead of 5, and a node receives as many on average, whatever the size of the site. Their CPU time was not measured.
- **Connections are opened at the start,** and a previous peer is probed until its successor is connected. The second rule followed the one false alarm
  at six times the peak with `GOMAXPROCS=1`, which lasted 3 s. That it fell into a change of peers is a guess.
- **A connection that is silent for 4 s is replaced,** because TCP's retransmissions back off during a cut.
- **Samples are repeated after 4 s, and then at growing intervals.** While a site starts, the other site's gateways all get its first few nodes, and
  used to keep them for 5 minutes. This follows from the code; no run had more than 16 nodes.

## Open

- A request can wait over 2 s for the CPU, whatever the verdict. The shedder starts only after a second of queueing.
- If all four peers die silently and no append is answered, the link counts as down until a new sample, 4 s after the first probe.
- The delete of an object above 16 MiB reads its manifest first. If only the other site can serve it, a cut does not interrupt that read.
- False alarms had been seen in two tests under `go test -race -short`. Three concurrent copies of the gateway's and the writer's tests on
  four cores showed none, with either monitor.
- On two cores beside another package of process tests, `test/operations` failed in three of four runs. Two of them had false alarms, in
  `TestRunbookRollingRestart` and `TestRunbookRotateSecrets`; in the first, the directories' sync stalled for 2 s as well. Alone on two cores
  it passed three of three runs, as did the previous monitor. Under far heavier starvation both monitors raised false alarms. Whether the
  shorter timeout makes them more frequent is not established.
