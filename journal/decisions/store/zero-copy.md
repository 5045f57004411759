# Sending without a copy

## Problem

Allocating, zeroing, filling and freeing socket pages took a fifth of a cached 150 KB read, and a third at 4 MB. Clips are
5% of the mix's reads, but three quarters of its bytes.

## Method

8-core VMs (EPYC family 26, Linux 7.3) on busy hosts: 2 x 4 nodes on 4 cores, the generator on the others. Runs drifted by
up to 1.6x within a minute. So all variants ran side by side, each with its own cluster, and took turns under load for 0.6 s,
7 to 35 times. Figures are the median ratio of server CPU per request to the first variant, with its quartiles. Pairs of equal
clusters differed by 0 to 6%, so smaller gains rest on profiles. The driver, a variant of `haystore-compare`, was not kept.
"Open loop" is the reads of the mix alone, at 2,800/s.

## Options

These kernels default to BBR. The first prototypes did nothing to protect their pages.

| against `sendmsg` under BBR | 150 KB | 4 MB | open loop |
|---|---|---|---|
| `vmsplice` and `splice` | 1.63 (1.50-1.75) | 1.16 (1.10-1.19); 1.08 on another VM | 1.26 (1.06-1.31) |
| the same with `TCP_CORK` | 1.83 (1.79-1.92) | | |
| `MSG_ZEROCOPY`, which loopback copies after all | 1.59 (1.38-1.65) | 1.10 (1.06-1.18) | |
| `SO_SNDBUF` of 4 MiB | 1.03 (0.87-1.09) | 1.03 (0.88-1.06) | |
| `TCP_NOTSENT_LOWAT` of 128 KiB, to recycle pages while they are cached | 1.06 (1.01-1.10) | 1.46 (1.26-1.51) | |
| CUBIC, set after `accept` | 1.46 (1.38-1.54) | 1.06 (0.95-1.14) | 1.22 (1.03-1.44) |
| CUBIC, set on the listener | 1.01 (0.89-1.09) | 0.85 (0.78-1.04) | 0.90 (0.79-0.95) |
| that, and `vmsplice` | 0.87 (0.83-1.01) | 0.54 (0.44-0.57) | 0.76 (0.65-0.80) |
| Reno on the listener, `vmsplice` and `TCP_CORK` | 0.92 (0.88-1.01) | 0.50 (0.44-0.57) | 0.77 (0.67-0.83) |

**A wrong guess:** that a splice loses by handling each 4 KiB page. The profile showed 30% of its time in starting timers.
Without the `fq` queueing discipline BBR paces by itself, with one timer per 64 KiB, and in a VM each exits to the host. A copy
is slow enough to need few. This is also why nginx's `sendfile` cost more than our copy at 4 MB. A socket that started under BBR
seems to keep its pacing under another algorithm.

`sendfile` was not built. From the page cache it would need buffered appends again, and from a `memfd` it would lose the
huge pages, which distributions turn off for shared memory.

## Choice

Bodies of at least 128 KiB that lie in the record cache are verified as before and then spliced, unless the connection uses
TLS or BBR. A listener on a loopback address selects Reno, because its connections cross no network. Other listeners keep
the operator's algorithm. Thresholds of 32, 128 and 512 KiB were equal within the noise, and so was a pipe of 1 MiB.

**Wrong bytes.** A socket references the pages for an unknown time. An acknowledgement does not end that: a client on the same
kernel holds them until it reads. So the ring never overwrites a page once it has shared any. It discards each huge page with
`MADV_DONTNEED` before reuse, which leaves the old one to its sockets. With rings of 192 and 600 MiB that kept wrapping,
discarding and zeroing took 0.9% and 1.6% of the mix's profile. `TestUnreadResponsesSurviveTheReuseOfTheirMemory` and
`TestSplicedPagesKeepTheirBytesWhileTheRingIsReused` both get wrong bytes without the discard.

**Memory.** One unacknowledged byte keeps a discarded huge page alive. So there are at most 32 pipes, one per 16 MiB of
`gateway.read_memory`, and a pipe is reused only once its last socket has nothing unacknowledged. Without a pipe the body is
copied, so slow clients cost the gain and nothing else. A closing connection waits for its acknowledgements under the usual
minimum rate. **The bound does not hold for a client on the same kernel,** such as a local proxy: bytes that it has acknowledged
but not read keep their huge pages alive too.

## Result

Each table is one set of 11 turns. Cells are the ratio to the new code, whose own cost is in µs. "New" and "before"
also differ by the two small changes [below](#small-reads).

**Every system under Reno,** in a network namespace with that default. This is the fair comparison, without a gain from leaving BBR:

| | new | before | nginx | SeaweedFS |
|---|---|---|---|---|
| 4 KB | 28 | 1.10 (0.98-1.12) | 0.72 (0.62-0.77) | 6.5 (5.8-7.1) |
| 150 KB | 74 | 1.06 (0.98-1.11) | 0.67 (0.65-0.76) | 4.2 (3.7-4.9) |
| 4 MB | 969 | 1.45 (1.40-1.54) | 0.80 (0.69-0.81) | 2.2 (2.0-2.2) |
| open loop | 240 | 1.05 (1.04-1.11) | 0.54 (0.52-0.62) | 3.1 (3.0-3.2) |

**BBR as the default,** on another VM. Only the new code leaves it, which flatters its last two rows:

| | new | before | nginx | SeaweedFS |
|---|---|---|---|---|
| 4 KB | 24 | 1.11 (1.00-1.13) | 0.69 (0.69-0.73) | 6.9 (6.1-7.3) |
| 150 KB | 55 | 1.06 (1.03-1.12) | 0.66 (0.65-0.71) | 3.7 (3.6-3.9) |
| 4 MB | 881 | 1.77 (1.69-1.86) | 2.34 (2.20-2.58) | 2.4 (2.3-2.6) |
| open loop | 214 | 1.34 (1.25-1.39) | 0.77 (0.67-0.84) | 3.3 (3.1-3.4) |

A listener on another address under BBR still copies, and costs as "before". No real network was measured. SeaweedFS cost more at
4 KB here than on the machine of `docs/reference/performance.md`. On a host so busy that throughput fell to a quarter, haystore took 1.7 to
1.9x of nginx at 150 KB and 2.5x at 4 KB, where it was no better than before.

The whole mix at 3,000/s, against the old code under BBR, cost 0.93 (0.88-0.95) with the default ring, 0.92 (0.82-1.04) with
600 MiB, and 0.96 (0.90-1.12) with 192 MiB. In that last set Reno without the splice gave 0.88 (0.85-0.89). Reads that miss the
ring are copied, while the discards remain, so a ring far smaller than the data may gain nothing from splicing.

## What remains at 150 KB

It costs 1.5x of nginx, against a target of 1.4x. The splice's own work (`vmsplice`, page references, a separate call for the
header and the check of the pipe's last socket) costs nearly as much as the copy that it replaces. The checksum is 14%.

| attempt, against the new code | result | why not |
|---|---|---|
| no verification of cached bytes | 0.87 (0.84-0.89), which is 1.34x of nginx | a bit that flips in memory would be served |
| header spliced too, no check of the last socket, prefetch 8 KiB ahead | 0.94 (0.90-0.96), which is 1.44x | an unsafe upper bound; it needs immutable headers and another memory bound |
| other prefetch hints and distances, in a microbenchmark | 20 to 25 GB/s against 22; on a busier VM 14 to 24 against 16 | one core's memory bandwidth is the limit; about 1% of a read |
| `GOMAXPROCS=1` | 0.95 (0.89-0.97) and 0.97 (0.92-1.01) | see [wake-ups.md](../system/wake-ups.md) |

## Small reads

4 KB reads are copied, and cost 1.39 to 1.46x of nginx. Scheduling is 17% of them and 3% of nginx's: eight processes take turns
on four cores, where nginx has one worker per core.

| change | result | |
|---|---|---|
| parse IDs without the standard decoders | 2.0% to 0.6% of the profile, and no allocation | kept |
| append header fields without fasthttp's setters | 3% of the profile; five pairs gave 0.91 to 1.04 | kept |
| wait before the receive that returns `EAGAIN` | 0.98 (0.91-1.12) | needs the runtime's private poller |
| `SCHED_BATCH`, to avoid preemption at wake-ups | 0.98 (0.93-1.03) | no gain |
| `GOMAXPROCS=1` | 0.91 (0.87-0.94) | see [wake-ups.md](../system/wake-ups.md) |
| the lease's clock without a system call | not built; 1.6% of the profile | Go exposes no fast clock that counts suspension |

[low-level-optimizations](../system/low-level-optimizations.md) has later figures between separate machines, and what was removed because of them.
