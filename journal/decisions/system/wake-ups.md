# Wake-ups

## Problem

The baseline cost about as much CPU per request of the mix as SeaweedFS. A node made 9 context switches per request, and
switching and waking led every profile; in a VM both may exit to the host.

Much of it was Go's monitor thread, `sysmon`: 17% of node CPU. It sleeps while the process is idle. Any system call
that is announced to the scheduler wakes it, and it then polls every 20 µs and hands the processor to another thread.

## Changes

| change | why |
|---|---|
| raw socket calls (`internal/socket`) | the sockets never block, so the announcement is pure cost |
| a raw `clock_gettime` | `unix.ClockGettime` is announced too, and every read checks a lease |
| appends in batches 15 ms apart | three quarters of an append is its sync ([volume-io.md](../store/volume-io.md)) |
| 0.5 ms of timer slack | disk calls have to be announced, but `sysmon` then polls far less often |

Threads inherit the slack, and `sysmon` exists before `main`. `syscall.AllThreadsSyscall` refuses in a binary with cgo,
and writing another thread's `timerslack_ns` needs a capability. So a server sets it and executes itself again.

## What each gains

First figures, single runs on a slow nested VM at 3,000 requests/s: 1,108 µs per request with raw socket calls, and
853 µs with batches as well. SeaweedFS took about 1,560 µs there and was saturated.

Then commit `973cbd9` against itself with one change undone, on an idle VM (EPYC family 25): 2 x 4 nodes on 4 cores, the
mix at 5,000/s, three alternating rounds of 3 s.

| undone | requests per CPU second | gain of the change, by medians |
|---|---|---|
| nothing | 1,712; 1,961; 2,141 | |
| [delete spacing](../gateway/delete-spacing.md) | 1,680; 1,738; 1,573 | 17% |
| timer slack | 1,731; 1,641; 1,895 | 13% |
| append batches | 1,664; 1,742; 1,941 | 13% |
| [record cache](../store/record-cache.md) | 1,660; 1,765; 1,797 | 11% |
| [vector CRC](../store/checksum.md) | 1,776; 2,180; 1,890 | 4% |
| raw socket calls | 1,810; 1,956; 1,899 | 3% |
| raw clock | 1,748; 2,049; 1,974 | none |

The first row's range is wider than every gain but the first, so this table ranks the changes and proves little more.
The slack won all three pairs of an earlier, calmer set: 2,074, 2,225, 2,265 against 1,886, 2,043, 2,005. It probably
hides most of what the two raw calls gained before it. Together the changes gain 71% at 3,000/s.

**A wrong guess:** that the clock call, which woke `sysmon` on every read, would be the largest gain.

## Not adopted

| attempt | result |
|---|---|
| `GOMAXPROCS=1` | 13% less CPU before the slack. After it no gain (1,707; 1,943; 2,082), and read p99 of 16 to 53 ms instead of 7 to 14 |
| batches 30 ms apart | one run: 1,989 against 1,886, and upload p99 of 69 ms against 57. That p99 is what limits the main number |
| a raw `preadv2` | not built: `RWF_NOWAIT` may start I/O and block, so it would need a `mincore` or `cachestat` call first |
| io_uring for appends | not built. It would remove the remaining announcements: `sysmon` still has 9% of node CPU |
| larger socket reads below TLS; one progress frame for both remote stores | not built; estimated at 1% of the mix each |

[low-level-optimizations](low-level-optimizations.md) has later figures between separate machines, and what was removed because of them.
