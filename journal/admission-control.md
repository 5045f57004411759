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

## Open

- After a saturated link, the uploads already admitted take more than 5 s to drain.
- In the two bad runs on the saturated link, the read p99 was over 2 s instead of 13 ms. Reads are probably hedged to
  the other site, where a few percent of them exceed the whole link. The next step is to confirm that with
  `source_reads_total`, and to stop such hedges while appends are slow.
- The limit on a source's reads tripped at 250 ms, so a stall of the whole site failed reads before the shedder would. It is
  now one second. At 70% of the peak on idle machines, runs with failed reads went from 5 of 13 to 5 of 16, which is no clear
  gain. Overload goodput stayed above the peak (144% to 166% before, 104% to 161% after). The remaining failures are unexplained.
- Cold nodes have much less capacity for their first seconds. One profile had 60% in the first touch of the record
  cache's pages, in a virtual machine.
