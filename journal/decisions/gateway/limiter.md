# One limiter type

## Problem

The gateway had a shedder, an append queue, two memory budgets and a global overload flag ([admission-control](admission-control.md)). One slow
clip set the flag and stopped the hedging of images. Against the real capacity, rather than the rate that meets the latency limits, goodput at
three times the load was 34 to 39%, and requests still failed 10 s after the burst.

## Choice

A limiter is a weighted semaphore whose limit follows a delay: every 100 ms it is scaled by the target over the mean delay, by at most a factor of two.
The CPU's delay is the age of a request's bytes in its socket. That of appends is the writer's estimate. Memory has a fixed limit.

A request that does not fit waits instead of being refused. That removed the shedder's onset rules, which existed to tell a pause or a closed loop from
an overload: both now just drain. Each earlier collapse is a case in `limiter_test.go`, on virtual time.

Fourteen rules were switched off in turn, and three failed no test. Two of them were deleted: the use's peak within a window, and a ban on raising the
limit in a late window. The third, small steps near the target, got a test.

## Result

`BenchmarkOverloadAtCapacity`: 2 x 8 nodes on 2 cores of a 32-core virtual machine. Three alternating runs of `589287e` and `035e744`.

| | before | after |
|---|---|---|
| goodput at 3x, no retries | 39, 34, 35% | 52, 73, 68% |
| failures 10 to 15 s afterwards | 1,056, 847, 1,544 | 0, 0, 0 |
| goodput, with five immediate retries | 27, 39, 34% | 48, 42, 41% |
| failures afterwards | 1,405, 1,369, 1,333 | 0, 0, 82 |

Those runs paid for the first touch of the machine's memory. The next ones, of `86f01a5` and its parent, touched it beforehand and ran four clusters at
once. They also encrypt within the site, so a refusal costs less in proportion.

| `max_queue_delay` | goodput, no retries | goodput, retries | read p99 10 to 15 s after the retries, ms |
|---|---|---|---|
| 30 ms | 89, 97, 82% | 28, 38, 28% | 18, 1,192, 567 |
| 250 ms | 111, 87, 105% | 25, 40, 46% | 2,589, failures, 154 |
| **1 s** | 81, 80, 100% | 42, 55, 52% | 2,818, 4,772, 4,145 |
| 3 s | 72, 78, 82% | 57, 57, 85% | 7,594, 11,207, 7,537 |

Figures of 100% or more rest on a capacity that was measured too low. In the third round without retries, all four clusters failed about 5% of the
requests afterwards, with twice the usual CPU time per request; the cause is not established.

## What misses

**90% at 3x, and a full recovery within 10 s under retries.** A refusal costs 50 to 80 µs, spread over reading the request, parking it, writing the
response and the new connection that a waiting request causes. At 3x there are two per success, and with retries over ten. A longer wait means fewer
retries, but leaves a backlog that the spare 30% of the capacity has to work off. One second is a compromise that also outlasts a pause of 900 ms
in the model, since the newest request goes first only after a refusal ([review](../../reviews/recovery-review.md#the-other-changed-tests)). The runs above predate that rule.

The gateway cannot tell a retry from a first attempt. With a header that marks retries it could serve first attempts first; that was not tried.
