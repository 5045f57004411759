# Slow requests around a paused or slow store

## Problem

In 7 of 48 runs of `BenchmarkStoreFault`, an image took over 250 ms, and one run had 66 failures. The log of a slow upload named only its winner. It now
has the steps of each attempt, and twelve runs with a threshold of 150 ms showed these causes.

| log | cause | change |
|---|---|---|
| the hedge was sent 165 to 270 ms after the relay had the record | Twice the p95 rose with any burst, and took 140 uploads to halve. | three times the median, which halves in 7 |
| the record reached a relay after 241 ms | The relay was the paused node. Its timeout followed the smoothed round trip, times four after any limit on a burst. | The base round trip bounds it, and only a late reply of the other relay extends it. |
| a read waited 200 ms and then crossed the link | The healthy replica had lost one hedge, which put it behind the other site for 2 s. | A lost hedge only orders the replicas. |
| the other replica was asked after 155 ms | One pause of the gateway makes every call in flight a sample above the p95. | The delay is at most 50 ms; the budget still applies. |

Each has a test in virtual time. The worst case that remains is a node that is both relay and store: 100 ms to leave the relay, 40 ms until the hedge,
and two round trips, or 186 ms in the log. With 200 ms per network read, the slowest image of a quiet run still takes about 225 ms.

## The failures

The logs of that run were not kept, so its cause is inferred from experiments with the same build.

| experiment | failed |
|---|---|
| 200 ms per network read alone, three runs | 0 |
| and all nodes stopped once, for 0.6 or 1.1 s | 0, though the p99 rose 17 and 20 times |
| and all nodes get a quarter of the CPU for 5 s | 2,842, nearly all `resource cpu is overloaded` |
| the same without a faulty store | 2,278 |

The first guess, a slow relay that fills the queue of appends, was wrong: the run's upload p99 was finite, so most of its failures were reads.
A later run failed one request without any injection. Its healthy stores were as slow as the faulty one, and the generator lagged by 22 ms. So such
failures are refusals for lack of CPU. A slow store makes them worse: general slowness uses up the hedge budget, and its reads then wait for up to 2 s.

On a virtual machine whose host withheld 2,700 CPU seconds, four separate clusters had their slow runs at the same time. 11 of their first 12 runs had an
image over 250 ms, and none of the next 16.

## Decodes

A decoder was given a limit of 18 ms, so it refused whenever one of four disks had a read pending, after the other three had sought. Over half of the
decodes took three calls or more.

Only image reads, a quarter of them cold, at 100 a second on each of 14 emulated disks, with one node paused. One run of 25 s each, in ms:

| | read p99 | degraded reads over 45 ms, of about 1,250 |
|---|---|---|
| no fault | 35.6 | |
| before | 42.8 | 148 |
| no refusal, and always the same four fragments | 44.2 | 207 |
| **the four shortest of five queues, by refusals among the fragments** | 39.9 | 78 |
| all five fragments, and the first four to arrive (on a busier machine) | 52.7 | 123 |
| the other site | 45.4 | 319 |

## Rules and constants

39 conditions of the reader, the writer's hedges, the decoder and the relay's timeout were disabled in turn, and 21 failed no test. Six of those were removed
or replaced, and the others got tests. One test still passed without its rule: the repeated check of a silent relay.

Named numeric constants, with plain limits and timeouts, and without settings, caches and inline factors:

| area | `973e8bc` | now |
|---|---|---|
| choice and hedging of reads | 35 | 21 |
| writer | 36 | 13 |
| admission | 22 | 11 |
| detector and its inputs | 41 | 21 |
| disk queue | 23 | 13 |
| link monitor | 12 | 9 |
| **sum** | **169** | **88** |

That is 52%, four more than half. Mechanisms that `973e8bc` lacked add 57: 41 in the link's transport, 10 in readiness and 6 for extents.
