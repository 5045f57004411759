# One connection for each pair of nodes

## Problem

2 x 500 nodes made 2.15 million handshakes in 150 s, and a machine of five nodes held 32,000 sockets in the overload. After a cold start of 2 x 64 nodes at 300 requests/s,
reads took 3 to 10 s until the run ended, with 40,000 handshakes. The causes, read in the code:

- Each direction of a pair had a pooled connection, and a multiplexed one as soon as two calls overlapped. That one closed after an idle minute, and was dialled again.
- A slow peer made calls overlap, and so got another pooled connection every 250 ms.
- A volume's append stream took the pooled connection away.
- Once a call had stalled, a read called every other source without a budget, and all calls ran for up to 8 s after the read's end.

## Design

| change | why |
|---|---|
| Reads use the multiplexed connection. A pooled one is dialled after 64 prompt calls or 64 MiB in 10 s. | A pooled call saves about 35 µs, and a handshake takes 1.1 to 1.7 ms, so the connection is dialled when it would have paid for itself. Slow calls count only by their bytes. |
| Both nodes of a pair call on the same connection. | It halves handshakes, sockets and memory. |
| An idle connection between nodes has no keepalives, and stays for an hour. | One every 15 s from each end would be 650 frames a second at 4,900 peers (computed). |
| Frames of up to 1 MiB go before larger ones, and the kernel holds at most 256 KiB unsent. | An image would wait for a segment of each clip, and for up to 4 MB in the socket. |
| 500 handshakes a second within the site | A limit on concurrent dials would be filled by dead and paused nodes. The token is taken after the TCP connect for the same reason. |
| A budget for calls beside stalled ones, refunded by a prompt answer | After a fault the next source answers promptly, and in an overload it does not. So the refund tells the two apart without a detector. |
| Both budgets start at 8 tokens. | 256 tokens are a second of a busy gateway, but two minutes at 2 requests/s. |

All nodes of a site have one certificate, so the dialling node states its address in an ALPN name. The other node calls back on that connection only if the source
address matches. Otherwise a replaced machine that still runs under its successor's name would receive its calls.

## Results

`a92e6b99` against `25166cce` on a 32-core EPYC VM with data in tmpfs, three alternating runs each, the three clusters side by side on disjoint cores. The transport and the budgets were not measured alone.

| | before | after |
|---|---|---|
| **cold start,** 2 x 64 nodes on four cores, 300 requests/s, 30 s: handshakes | 36,100; 35,500; 37,000 | 19,700; 19,500; 20,900 |
| image read p50 from 25 to 30 s after the start, ms | 1,596; 1,353; 2,643 | 7; 91; 361 |
| **2 x 48 nodes** on 14 cores, 25 s of the mix with keys at 4,000/s: handshakes of a node since its start | 265; 222; 259 | 109; 108; 121 |
| failed requests of 100,000, since the cores were saturated | 21,440; 10,022; 18,596 | 11,187; 9; 7,833 |
| then 15 s of reads: sockets of a node, with those of HTTP | 473; 402; 466 | 173; 177; 193 |
| CPU µs for a read | 1,781; 1,644; 1,676 | 1,606; 1,701; 1,676 |
| **2 x 4 nodes** on four cores: CPU µs for an image at 4,000/s | 553; 525; 547 | 545; 537; 532 |
| p99, ms | 7.3; 3.5; 3.6 | 3.8; 4.0; 3.9 |
| images/s, closed loop | 8,014; 9,550; 9,225 | 10,086; 9,647; 9,291 |
| clips/s, closed loop | 587; 700; 693 | 671; 704; 583 |
| image p99 with 5% clips at 2,000/s, ms | 6.4; 4.8; 5.8 | 6.0; 5.9; 5.9 |

**The cold start misses its goal of 15 s.** It had almost recovered after 30 s. A node still makes about 155 handshakes, of which its pairs explain 32 to 63 (computed). The others were counted
only with 2 x 16 nodes, below. Three causes are left, all read in the code and none tried:

- Each sample of the other site's nodes replaces all four peers, and while probes are late there is one every 0.9 s. Each new peer costs a probe's connection and a multiplexed one.
- Each new volume dials four append streams, and each new relay at least four connections. Slow stores and relays are replaced.
- A node learns the cluster version from its first heartbeat. The connections that it dials before are not shared, and are replaced later.

## What a cold start's handshakes are for

2 x 64 nodes on three cores of a busy machine were not normal after 30 s. Handshakes took 52% of their CPU time in the first seconds, and 36% after ten. One run logged its 19,400:

| connection | count | when |
|---|---|---|
| calls within a site | 5,400 | from 3 to 12 s, probably the readiness probes of stores without leases |
| append streams | 4,800 | from 18 s on |
| calls across the link | 3,000 | throughout |
| relays | 2,400 | throughout |
| probes of the link | about 2,400 | throughout |
| directories | 1,300 | first 6 s |

No kind dominates. Keeping the peers of the other site for 8 s after one had answered late changed no count by over 4% in one run, and was dropped.

Four such clusters then ran side by side on a 32-core VM, which waited 180 to 530 CPU seconds for its host, and two of three runs reached their timeout. In the third, no cluster was normal after 32 s, not even one with eight cores.
`c05bcf98` made 19,900 handshakes, `8e81a8db` 19,300, and 17,800 with that change and a readiness round that stops after four unreadable volumes. So no gain is established, and **the goal of 15 s is still missed.**

## Rejected

| option | why |
|---|---|
| only multiplexed connections | An image's hop takes 207 to 221 µs on one, and 167 to 178 µs on a pooled one (`BenchmarkMultiplexedRead`, `BenchmarkReadNeedle`; four runs each on a busy machine). Repairs across the link need the pool anyway. |
| cancelling every call at its read's end | A paused holder would never be marked as failed, and each read of its stripes would spend four tokens. |
| cancelling a hedge that already crosses the link | Its reply arrives anyway, outside the link's budget. |
| X25519 without ML-KEM | ML-KEM is about a quarter of a handshake's profile, and the two runs with `GODEBUG=tlsmlkem=0` took 1.1 and 1.4 ms against 1.8 and 1.5. A pair now pays that once, which is no reason to weaken the key exchange. |
| session tickets | Not built. Signatures and certificate chains are about a third of the profile. But only a ticket key that all nodes share helps with a new peer, and whoever holds it can forge a directory's identity. |

## Wrong guesses

- That the pairs' connections dominate a cold start. With them fixed, each of 2 x 16 nodes still made 93 handshakes in 30 s: 21 for probes, 17 for appends, 17 for its relays, 12 for calls across the link,
  10 for directories, and 15 for calls within its site. Only the last kind depends on the site's size.
- That a call's context has ended when the call returns with its deadline. The socket can notice first, and a request's short deadline then marked a healthy peer as failed.
