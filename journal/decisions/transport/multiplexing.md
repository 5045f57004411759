# Multiplexed calls, and checksums on plaintext

## Problem

A connection carried one call, and cancelling the call closed it. A slow peer therefore got a handshake with nearly every call, and stayed slow:
see [handshake-storm](../directory/handshake-storm.md), [allocation-storm](../directory/allocation-storm.md), [stall-collapse](../gateway/stall-collapse.md) and
[admission-control](../gateway/admission-control.md). Each had its own patch. With 3,000 peers, a limit of 2,048 idle connections made 32% of the reads need a handshake.
One flipped bit in a plaintext reply could turn its code into "deleted".

## Libraries

Time for both ends of a call over loopback, without TLS or CBOR. `GOMAXPROCS=1`, three runs, at a load average above 150 on 32 cores, so only the ratios count.

| | 100-byte reply | 150 KiB reply | memory per connection |
|---|---|---|---|
| no multiplexing | 16-20 µs | 41-43 µs | 3 KB |
| **HTTP/2 of `net/http`** | 76-85 µs | 210-268 µs | 47 KB |
| libp2p's yamux 5.1.0 | 63-65 µs | 130-147 µs | 51 KB |
| HashiCorp's yamux 0.1.2 | 88-94 µs | 258-296 µs | 46 KB |

smux was not measured, because one of its dependencies was unavailable. libp2p's yamux is the fastest, but in its source `Close` and `Reset` wait
without a deadline for a full send queue, and an `OpenStream` that is cancelled at the wrong moment leaves its stream in the session. HTTP/2 brings cancellation, a
limit on handlers and pings, and is no new dependency. Every library costs at least three times as much for an image, so object bytes keep pooled connections.

## Choice

- Control calls share one HTTP/2 connection per peer. With TLS and CBOR, one takes 112 to 266 µs on that busy machine (`BenchmarkControlCall`, six runs). An earlier
  measurement of a pooled call had 28 µs. Raft's messages pay this too.
- A cancelled read returns at once, and a goroutine discards the rest of its reply. Dials outlive their calls.
- A read that finds no idle connection uses the multiplexed one instead of waiting, and the pool gains at most four connections a second.
- `TCP_USER_TIMEOUT` replaces the shared connection after 3 s without acknowledgements, so that no call waits for TCP's backoff after a partition. A short
  ping timeout would also hit a slow peer, and bring the handshakes back.
- The last pooled connection to a peer stays for an hour, and the least recently used is evicted. A higher limit alone would not do: at one read per peer in 13 s, a timeout
  of a minute misses 1%, and 63% at a tenth of that rate (computed). Both ends of an idle connection take 77 KB (`BenchmarkIdleConnection`).

Dial turns, dial pauses, detached calls, the server's handshake queue and the priority ALPN name are gone. `TestSlowPeerGetsFewHandshakes` has the call pattern of each collapse, and bounds
its handshakes: 1, 1, 3 and 33 for 100, 1,000, 300 and 3,000 calls. It models no CPU. [control-call-cost.md](../directory/control-call-cost.md) has the later runs at full size.

## Plaintext

Object bytes within a site are now encrypted by default. With `security.encrypt_site_data = false`, the connection carries records with a running CRC32C, below the frames, so
append streams are covered too. A checksum per frame would have left each stream protocol to add its own. An image then takes 73 to 76 µs, and 158 to 217 µs with TLS (`BenchmarkReadNeedle`).

## The local link

The emulator needs two descriptors for each connection, so one process cannot carry 2 x 500 nodes under a limit of 20,000. It now runs one process for each 32 nodes per site. That has been tested
with two processes, and not yet at 2 x 500.

## The cost in a small cluster

`BenchmarkPeak` at `d639e27` reached 45 to 77% of `973e8bc`, in six alternating pairs on three machines. After heartbeats, deletes and Raft messages moved back to
pooled connections (`40ab415`), and with other changes, three single pairs at `5aaa137` gave 92 to 103%. The hosts' load differed between the two sets.

At 800 requests/s with direct reads, 26 processes still use 1.94 cores against 0.95. Of the difference, 0.38 core is in the directories, which commit each delete at once, and
0.15 is HTTP/2 in the nodes, probably the probes of readiness and of relays. Both are nearly fixed per process. Moving those probes to pooled connections was not tried.

2 x 500 idle nodes used 87% of 32 cores, and the readiness probes led the profile. A healthy gateway now probes 2 volumes a second instead of 16. In one side-by-side run
of 2 x 40 nodes, an idle node then used 15 ms of CPU a second instead of 24. 2 x 500 nodes still failed most uploads at 500 requests/s, in one run on a machine with other work.

[control-plane-cpu](../directory/control-plane-cpu.md) describes how call IDs later replaced HTTP/2.
