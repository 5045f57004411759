# Admission control in the gateway

## Problem

At three times the peak load, goodput should stay above 90% of the peak, in bounded memory.

## What is in place

| limit | protects against |
|---|---|
| separate byte budgets for reads and uploads, a quarter of each kept for images | memory growth, and one kind of request starving another |
| no uploads while an image append has just taken over 1 s and 32 MiB are pending | a standing queue at the disks or the link |
| no further reads from a source with 16 outstanding and 250 ms of latency | the same for reads |

The upload limit began at 500 ms and 16 MiB. That refused an upload in a burst of 256 on four busy cores, although
the queue was about to drain.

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

## Open

- Under CPU overload uploads fare worse than reads: 13%, 22% and 16% of those offered succeeded, against 22%, 30% and
  36% of the reads. One of the three runs had false `link_down` refusals.
- Some reads time out in the TLS handshake of a new internal connection, since each concurrent call needs its own.
- The 90% target needs a quiet machine and 30 s runs. These lasted 5 to 8 s.
