# Sending without a copy

## Problem

Allocating, zeroing, filling and freeing socket pages took a fifth of a cached 150 KB read, and a third at 4 MB. Clips are
5% of the mix's reads, but three quarters of its bytes.

## Method

8-core VMs (EPYC family 26, Linux 7.3) on busy hosts: 2 x 4 nodes on 4 cores, the generator on the others. Runs drifted by
up to 1.6x within a minute. So all variants ran side by side, each with its own cluster, and took turns under load for 0.6 s,
7 to 15 times. Figures are the median ratio of server CPU per request to the first variant, with its quartiles. Two equal
clusters gave 0.98 (0.97-1.04). "Open loop" is the reads of the mix alone, at 2,800/s.

## Options

These kernels default to BBR. The first prototypes did nothing to protect their pages.

| against `sendmsg` under BBR | 150 KB | 4 MB | open loop |
|---|---|---|---|
| `vmsplice` and `splice` | 1.63 (1.50-1.75) | 1.16 (1.10-1.19) | 1.26 (1.06-1.31) |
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
`MADV_DONTNEED` before reuse, which leaves the old one to its sockets. With a ring of 192 MiB that wrapped every few seconds,
discarding and zeroing took 0.9% of the mix's profile. `TestUnreadResponsesSurviveTheReuseOfTheirMemory` and
`TestSplicedPagesKeepTheirBytesWhileTheRingIsReused` both get wrong bytes without the discard.

**Memory.** One unacknowledged byte keeps a discarded huge page alive. So there are at most 32 pipes, one per 16 MiB of
`gateway.read_memory`, and a pipe is reused only once its last socket has nothing unacknowledged. Without a pipe the body is
copied, so slow clients cost the gain and nothing else. A closing connection waits for its acknowledgements under the usual
minimum rate. Bytes that a client on the same kernel has acknowledged but not read are outside this bound.
