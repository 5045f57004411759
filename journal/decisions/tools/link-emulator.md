# The link emulator

## Problem

`haystore dev` needs a link with delay, a bandwidth limit and silent cuts, without root. Every uploaded byte of a
benchmark crosses it, and one target is "upload p50 within the round trip + one sync + 1 ms", so an error of a
millisecond in the emulator would hide or fake that result.

## Options

| option | verdict |
|---|---|
| network namespaces and `tc netem` | real packets and real loss, but needs root and iproute2; not tried |
| one forwarding port per remote process | each process would have two addresses, and the directory would have to know who asks; not built |
| HTTP CONNECT proxy | chosen: one port per site, addresses stay the same everywhere, and the setting also suits a real proxy |

Copying through pooled 256 KiB buffers was fast enough that `splice` was not built. A delayed byte has to wait
somewhere, and a pipe holds 1 MiB by default, which is 100 MB/s per connection at 10 ms.

## Timers

An idle Go process waits for its timers in `epoll_wait`, in whole milliseconds. A `timerfd` read through the runtime's
poller has no such rounding. `go test ./internal/devcluster/link -bench .`, one connection, 20 ms round trip, three
alternating runs on a shared 32-core EPYC VM at a load average of about 14:

| | `time.Sleep` | `timerfd` |
|---|---|---|
| measured round trip | 21.43, 21.71, 21.44 ms | 20.66, 20.76, 20.64 ms |
| throughput with a 1 Gbit limit (125 MB/s) | 118.3, 119.6, 118.7 MB/s | 124.1, 120.5, 124.2 MB/s |
| throughput without a limit | 1,766, 1,523, 1,603 MB/s | 1,876, 1,638, 1,792 MB/s |

The expectation was an error of some tens of microseconds. The remaining 0.65 ms includes the wake-ups of the
benchmark's own client and server, and was not taken apart. Compare latencies with a measured round trip, not with
`--rtt`.

## Details that matter

- **A cut holds, it does not reset.** A reset would tell the gateway at once, and the 2 s refusal would be tested
  against the easy case. Closes are held too, and a new connection needs both directions, as a TCP handshake does.
- **A client that gives up during a cut frees its tunnel.** Otherwise the probes of 1,000 gateways would use up the
  link's file descriptors.
- **Each connection reserves about 1 ms of a limited link at a time.** With one shared queue, a probe would wait behind
  every connection's whole window, and a busy link would look like a dead one.
- **An idle connection holds no buffer.** The read takes one only once the socket is readable.

## Not modelled

Packet loss, congestion control and retransmission back-off. After a real cut of a minute, an old connection may stay
silent for tens of seconds more; here it resumes at once. In a one-way cut, real TCP also stalls the other direction
for want of acknowledgements. Recovery times therefore need a run on separate machines.
