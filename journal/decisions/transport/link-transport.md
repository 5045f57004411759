# Uploads over a link that loses packets

## Problem

The local cluster's link passes byte streams, so no test had met TCP's own behaviour. On a packet-level link with Linux's defaults, 60 ms
and 0.1% loss, `973e8bc` refused 17 to 34% of the uploads at the normal peak. Each volume had one connection, which carries
0.9 MB/s there, and a gateway needs 5.8. Without loss an idle connection restarts from ten packets, so an image took two round trips.

Unless a section says otherwise, figures are from [the link benchmark](../../../docs/develop/benchmarking.md#the-link-benchmark) on 8-core virtual
machines, one run of 60 s each, in ms. Rows ran on different machines, whose CPU times differ by up to 1.5x.

## Steps

| transport | no loss: clip p50 | 0.1%, 17/s: image p99; link bytes | 0.1%, 50/s: image p99 | 1%: image p99; clip p50 | full link: uploads; one TCP flow | CPU ms per upload |
|---|---|---|---|---|---|---|
| one connection per volume | 383 | 17% refused | 79% refused | 81% refused | 59%; 9.5% | 22 |
| pools of 128 | 148 | 401; 1.08 | 420 | 519; 577 | 95%; 0.1% | 27 |
| pools and repeats | 143 | 148; 1.08 | 157 | 322; 636 | 73%; 0.2% | 26 |
| pools and parity | 148 | 76; 1.16 | 142 | 188; 619 | 88%; 0.3% | 28 |
| pools, parity and repeats | 149 | 115 (emulator late); 1.16 | 136 | 185; 547 | 69%; 0.2% | 33 |
| **and the shared window** | 153 | 71; 1.16 | 129 | 184; 544 | 83%; 12.4% | 35 |
| the same with pools of 64 | 206 | 132; 1.17 | 131, 4 refused | 293; 909 | 86%; 8.8% | 30 |
| UDP (`1311245`) | 98 | 140 (emulator late); 1.16 | 115 | 79; 96 | collapsed | 53 |

A fair share for the TCP flow is 20%. Beside parity, repeats only shortened the slowest image at 1% loss, from 301 to about 220, and cost
0.12 link bytes, because they raced TCP's fast retransmission. They now wait a round trip longer: the tail is the same, at 1.18 link bytes.

## UDP

The variant keeps the scheduler and the window, and replaces each pool by four DTLS flows (pion/dtls) with parity per packet. It is clearly
faster at 1% loss and for clips. It was removed all the same:

- Both designs meet every limit, and UDP took 1.5 to 1.9 times the CPU, with one system call per packet.
- It needs another open port, and cannot pass `link_proxy`. So the pools would remain as its fallback, and there would be two transports.
- On a full link it collapsed. That is a flaw of the variant, which retransmits whole blocks outside the window. Fixing it means writing
  the loss recovery that TCP already has.

## Choices that differ from the first plan

- **No keepalives.** `TCP_INFO` gives each connection's window, so a frame is as large as can leave at once. Warm connections carry
  an image in one frame, and cold ones a piece each. One image in a hundred still took two round trips (p99 83 to 124) until frames
  also fitted the peer's receive window and their own headers (69 to 86 in seven runs).
- **Parity only after a loss.** A clean link carries 1.07 bytes per byte instead of 1.16.
- **Replicas outlive their stream,** and skip sequence numbers that they have. A dead relay therefore seals nothing.
- **A relay without memory refuses frames** and does not block. Blocked frames would fill the shared window and stop the images, and
  could hold up the pieces of a record that already has its memory.

## The window's failures

| version | what happened | change |
|---|---|---|
| parity off for 5 s after the window had limited anything | one clip turned it off: image p99 464 at 50/s | off only while the window limits half of the time |
| 25% growth in every round without a queue | each drain gave 56%, and the TCP flow had 1.3% | growth ramps up over 24 such rounds |
| a round ends with a sample of the round trip | when every frame was retransmitted there was none, so the window never fell | heavy loss ends a round |
| the base round trip restarts in each epoch | with an endless queue it became 1.7 s | it rises by at most 62 ms |
| all connections dialled at once | 16 gateways flooded 64 Mbit/s for 5 s, with false alarms | 16 at a time |
| connections in a long backoff after that flood | volumes stalled for 30 s and were sealed | their frames are repeated, and pings fetch the statuses again |
| an idle window returns to 6 MiB | at 200 Mbit/s each clip overflowed the queue: image p99 678 | a burst stops growing at a queue: 236 |
| that rule counts every reply | at 1% loss a clip's late replies looked like a queue: image p99 367 | only frames that did not wait for their connection: 150 |
| any loss beside a queue is congestion | beside a rebuild at 0.1% loss, up to 47% of the uploads were refused | only losses above the random rate |
| each drain is also a decrease | CUBIC needs over 5 s to undo one, so the window shrank without any loss | only after a recent loss |

With a buffer of a quarter of the round trip, the TCP flow kept only 2 to 3% in the last versions that were measured. The queue is then often
empty, which the window takes for spare capacity. With half a round trip it kept 6 to 11%.

## Reads and repairs

Uploads come from other machines than the reads, so only delay can order them. At 200 Mbit/s beside 17 uploads a second:

| budget | rebuild's share of the rest | uploads refused |
|---|---|---|
| none (`973e8bc`) | 95% | 7% |
| queue of 10 ms, at 0.1% loss | 79% | 0 |
| the same, regrowing by 25% per round | 88% | 7 to 21%; it oscillated, since a piece takes several round trips |
| the same, growing once per piece | 48 to 61% | 0 |
| queue of 20 ms | 89 to 91% | 0.5 to 2% |
| **queue of 12 ms,** with the last two changes to the window | 85 to 89%; 71 to 81% with loss | 0.1 to 0.8%; 0 with loss |

Pacing the pieces, and pieces of 256 KiB, gained nothing. The refusals that remain follow a large clip that overflows the queue.

## The tail between machines

[machine-tail](../../measurements/machine-tail.md) has the figures of these first runs, and the later search for the cause. At 250 requests/s per server an image spends 0.1 ms waiting for a volume, 26 on
a link of 20 and 11 at the remote stores, and no stage exceeds 64 ms for more than 1% of the images. A cached read, which is one
hop, has a p99 of 29 to 38 ms in every version. An upload makes four such hops.

| suspect | test | result |
|---|---|---|
| the batch interval of 15 ms | removed | no gain; the first version is hardly faster here |
| unpaced bursts | BBR on the pools | a third of the retransmissions, and no better p99 |
| the hop from the relay | the images' relay is one of their stores | within the noise |
| parity | off | within the noise |

The hosts took 4 to 7% of the cores' time, and traffic passes through user-space tunnels. At 500 requests/s single pairs of client and
server stall for seconds in every version, while the stages stay as short, so those runs probably measure the tunnels.

The node's CPU time is 37% above that of `973e8bc`. A profile of uploads alone on one machine shows 26%, spread over the additional hop,
checksums and scheduling. One machine in each site, probably the directory's leader, also used 0.6 cores more outside the node process, which
may be why this version stalls more often. That was not profiled.
