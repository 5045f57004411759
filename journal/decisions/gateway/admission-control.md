# Admission control in the gateway

## Problem

At three times the peak load, goodput should stay above 90% of the peak, in bounded memory.

## What is in place

| limit | protects against |
|---|---|
| separate byte budgets for reads and uploads, a quarter of each kept for images | memory growth, and one kind of request starving another |
| a share of all requests is refused while they queue for the CPU (`shedder.go`) | a standing queue in sockets and the scheduler |
| no uploads beyond what has just drained, while appends take over 1 s (`append_queue.go`) | a standing queue at the disks or the link |
| no further reads from a source with 16 outstanding and 250 ms of latency | the same for reads |
| one handshake at a time with each peer, eight across the link; a late read keeps its connection for 10 s | a storm of handshakes |
| an overloaded gateway neither hedges appends nor replaces volumes | new volumes, seals and repairs on top of the load |
| no eviction for slowness while several nodes report overload | fewer stores for the same load |

## CPU overload: a gate that did not help

With all 26 processes of `haystore dev` on 2 cores and 3.4 times the peak offered, goodput held (4,481 against 4,468
requests/s), and the three nodes sampled peaked at 200 MB or less. But only 68 of 7,882 uploads succeeded: link probes
timed out, and gateways took the link for down. My guess was that internal work waited behind thousands of new
requests in Go's run queue. Commit 47ef96b parks new requests while that queue is long, admits a few per round, and
refuses them after 1 s.

In the same setup it lowered goodput, and the link still went down. The link emulator, which gets one process's share
of the two cores, is the likelier cause. With it and the directories moved to other cores, and 2 x 4 nodes on 2 cores,
the 14:1 mix of images at three times each run's own closed-loop peak gave:

| | peak, requests/s | goodput at 3x | share |
|---|---|---|---|
| without the gate | 8,563; 6,596; 6,166 | 5,998; 6,406; 6,901 | 70%, 97%, 112% |
| with the gate | 2,550; 6,414; 7,847 | 3,845; 2,319; 4,408 | 151%, 36%, 56% |

Other work loaded the machine heavily (load average 70 to 350), which explains the spread of the peaks; the 151% rests
on a peak that was measured far too low. The gate did give uploads and reads equal shares. But a refusal of a cached
read costs a good part of serving it, so refusing two thirds of the requests probably spends the CPU that is short.
Without the gate they wait in the client and in socket buffers at no cost. It was removed.

## The overload outlasted its cause

`BenchmarkOverload/cpu` put 16 nodes on 2 cores and offered 1,800 requests/s for 15 s, then 420. Each row is one run on
a machine with a load average of 100 to 210, so only the large differences count.

| version | goodput, requests/s | 5 to 10 s afterwards | suspicions | link alarms | volumes abandoned | largest node |
|---|---|---|---|---|---|---|
| before; two runs | 464; 802 | 72%; 74% fail | 35; 32 | 43; 36 | 186; 161 | 762; 841 MiB |
| the shedder alone | 765 | 12% fail | 2 | 1 | 27 | 883 MiB |
| bounded handshakes and the writer's progress rule, no shedder | 1,072 | 2% fail, read p50 225 ms | 16 | 2 | 101 | 365 MiB |
| both | 1,051 | none fail | 0 | 0 | 22 | 293 MiB |
| and the writer knows of the overload; faster recovery | 1,298 | none fail | 0 | 0 | 2 | 268 MiB |

The last three rows also had a record cache of 64 MiB instead of gigabytes, which accounts for some of the memory and
perhaps some of the goodput.

**Handshakes.** After the overload the nodes spent 27 ms of CPU per answer, ten times the usual. Each concurrent call
needs a connection, and a read that timed out after 2 s closed its own. A node that had fallen behind therefore got a
handshake with nearly every call. Dialing was 28% of one node's profile, without the server's half.

**The signal.** The gate had measured Go's run queue. The shedder asks the kernel how long ago the request's bytes
arrived (`TCP_INFO`), which covers the accept queue, the socket and both schedulers. It takes at most one sample in
500 µs. It refuses at random, so reads and uploads keep the same share: 216% and 219% of the assumed peak in the last row.
On the production mix a refusal is cheap; the gate had been tried on cached images only.

**Wrong guess: 50 ms for half a second is overload.** On 200 one-core machines at half their capacity, that refused 1.5%
to 3% of the requests, for bursts and stolen time. The onset is now 250 ms for a second, and a queue that is shrinking
does not count. Once shedding, the target is still 50 ms. The price is a backlog of about 2 s at the start of an overload.

**The writer** took a backlog for a slow store. A volume is now stalled only if it makes no progress, is sealed after
5 s only if a later append has overtaken it, and loses its strikes with one timely append.

## A saturated link

The upload limit began at 500 ms and 16 MiB, which refused a burst of 256 uploads on four busy cores. It became 1 s and
32 MiB. On a link of 39 Mbit/s, 16 gateways with that much each are 50 s of work, and their hedges doubled it. The
limit now follows what has just drained, once the queue has stood for a second. Clips have their own queue, because
they can pile up while images are fast.

| `BenchmarkOverload/link` | uploads, share of the assumed peak | volumes abandoned | link alarms | uploads that fail 5 to 10 s afterwards |
|---|---|---|---|---|
| before (the disk also filled up halfway through) | 27% | 199 | 2 | 29 of 54 |
| after | 120% | 10 | 0 | 9 of 57 |
| two later runs, on a busier machine and later code | 24%; 36% | 41; 40 | 17; 4 | 61 of 68; 46 of 64 |

The limit also counted the wait for a cold gateway's first volume as a queue. It now takes only the replicas' time.

## The saturated link, again

At 39 Mbit/s even the healthy baseline had clips that timed out, so the benchmark now runs at the real peak: 312 Mbit/s, and the
CPU overloaded too. The rows are cumulative, on 8-core machines whose hosts took a varying share of the CPU. Upload columns are shares of the peak's rate.

| version | runs | images | clips | link bytes per uploaded byte | runs with failures afterwards |
|---|---|---|---|---|---|
| before | 7 | 65 to 96% | 39% in the one run that showed it | | 2 |
| the limit holds for 1 s after a refusal; images' window 250 ms | 1 | 55% | 76% | about 2 | 0 |
| no degraded reads for busy holders ([read-steering](read-steering.md)) | 1 | 73% | 117% | 1.31 | 0 |
| one window of 750 ms | 3 | 93 to 134% | 91 to 102% | 1.27 to 1.34 | 0 |
| clips are hedged after twice the slowest recent one | 3 | 91 to 109% | 96 to 98% | 1.29 to 1.32 | 0 |
| no remote reads while overloaded | 3 | 91 to 100% | 102 to 108% | 1.14 to 1.15 | 0 |
| window of 1,250 ms, at least 1 MiB | 6 | 119 to 199% | 88 to 108% | 1.09 to 1.17 | 0 |

- **The limit switched itself off.** Its first fast append ended it, and the queue then grew for seconds before the next slow one.
- **A window below the latency collapses.** The limit is what drained within the window, so it shrinks whenever the CPU or
  the other class makes appends take longer than that. The link then idles.
- **Clip hedges** did little to the overload, but they were metastable at half the link's capacity: the healthy image upload p99 was
  146 to 1,228 ms with the old delay, and 90 to 157 ms in the next four runs.
- **Remote reads** took a fifth of the link, mostly as hedges that lost and so appeared in no counter. The first rule exempted
  every read that a replica had refused, which was most of them, and gained nothing.

The wide window has a price on slower links. At 117 Mbit/s, single runs gave clips 81% with 750 ms and 41% with 1,250 ms, with 64
timeouts. It was chosen because the narrow one also cut image uploads to 64 to 77% in a CPU overload on a slow machine, and because 312 Mbit/s
for 8 gateways is near the production fleet's share per gateway.

## A closed loop is no overload

In the comparison's cached 4 MB reads, 64 connections pile up at the node with the hottest objects. The 4 to 8% of failures
date from the onset at 50 ms. At 250 ms there were none with 2 or 4 server cores. With 1 core, six of eight runs had some, up to 8%.
The onset now needs a delay that has grown by another 250 ms, or exceeds 1 s. That left failures in one run of three (6%), and none
in three runs after reads had become twice as cheap.

## False "link is down"

[link-monitor](link-monitor.md) has the cause, and the monitor that replaced this one.

Overloads raised 1 or 2 false alarms per run. They disappeared with the changes to reads and dials that shortened the run queues; one
more came in about 40 later runs. Three changes to the probes themselves failed:

| change | result |
|---|---|
| each tick, or the last two, also waits in the run queue | no fewer alarms than without it, and it can only delay a true verdict; removed |
| a late tick counts twice | slowest verdict 1.8 to 2.9 s against 2.0 to 2.6 s, and 70 against 5 `link_down` errors in starved rolling restarts |
| calls between the two directories keep their connection when abandoned | 6 of 24 starved rolling restarts failed, against 1 |

With four copies of `TestRunbookRollingRestart` on 2 cores, 3 of 16 runs failed a request before, one of them with `link_down`,
and none of 64 afterwards. On a machine whose host also took CPU time, with 32 copies on 8 cores, half still did.

## Open

- The shedder sees the wait before a handler starts, but not that of its internal calls.
- Up to 22 volumes are abandoned while they open during a CPU overload.
- Cold nodes have much less capacity for their first seconds. One profile had 60% in the first touch of the record
  cache's pages, in a virtual machine.
