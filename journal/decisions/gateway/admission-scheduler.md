# The admission scheduler

## Problem

With clients that retry at once and without end, a burst, a dark site or a restart took 0bd3ce0 to 8 to 17% of its capacity, and it stayed there.
The [`cpu` limiter](limiter.md) followed the age of socket input. Its [64 refusals per grant](overload.md) caused that age, so it fell to 16 permits,
and each read kept its permit while its peer's reply waited behind a thousand refusals.

## Design

The scheduler has no permits and no target delay. It grants a quantum of estimated work by weighted fair queueing, writes to an eventfd, and waits
for the runtime's poller to report it. Go polls when a processor has run out of goroutines, and epoll reports in order of readiness. So new requests
run at idle priority, which Go does not otherwise offer, and a wrong cost estimate shifts shares but leaves no CPU unused.

## Steps

The scenarios have 2 x 4 nodes on one core per site, 40 KB objects, 12,000 clients, a timeout of 2 s and 1,000 attempts. "Busy" is one run on a
machine whose capacity varied from 500 to 5,400 requests/s with up to 50% of steal time, so only large differences count there.

| step | result |
|---|---|
| rounds, and refusals held for 1 s | busy: 3,900 to 4,100/s in a burst, against a capacity of 4,400. After one stall the clients timed out and reconnected, and it stayed at 140/s |
| new connections pending as bare descriptors | busy: almost no timeouts, but 700 to 1,450/s of 3,000. A held refusal costs a sixth of a success, because its stack and buffer have left the caches |
| the hold grows with the number held, up to 3 s | busy: 900 to 1,440/s of 1,000. Quiet: 91, 61 and 71% in a burst, and two of three runs did not recover |
| connections opened only while their queue is short; writes weighted 30 instead of 20 | quiet: 89, 79 and 90% in a burst, and all recovered (0bd3ce0: 8 to 13%). Dark site: 96, 78 and 70%, falling as uploaders accumulate. Capacity 7,700 to 9,100, against 7,000 to 9,100 |
| uploads stay unread during a cut while reads are pending | quiet: 102, 95 and 135% with a dark site. Afterwards 58, 68 and 103% of the reads: in the two faster runs, uploads had probably filled all 12,000 slots |
| a refusal among hundreds of uploads closes its connection, so that the retry is pending | quiet: a dark site recovers in three runs of three; see "Result" |
| rounds pause while the accept queue is long | busy: a gateway with 14% of a core accepts twice as many connections |

Wrong guesses:

- That a waiter can expire by wall time alone. One stall of the process then refused a queue that the next round could have served.
- That reads should have most of the weight. Uploads then got 1 in 22 requests instead of 1 in 14. With endless retries they fill the clients' slots, and each refusal has a body to skip.
- That a fixed share for opening connections bounds their cost. Nearly every opened one was then parsed, held and refused.
- That a ramp of grants is enough for a restart. Without leases each read tries every source in both sites. Those are now limited for as long as they fail.
- That batch traffic can be refused like any other. Its clients repeat the body each time, so it now waits ten times as long.

A restart of both sites serves no read for about 7 s even at 20 requests/s, because `rollback.Guard` waits 5 s for the nodes' marks.

[Built and not kept](../../bugs/gateway/saturated-gateway-refuses-late.md): a socket filter on the listener that drops the first packet of reads. It costs the process nothing, but the closed sockets of a
balancer keep retransmitting, and use up its ports.

## Result

Three alternating runs on a quiet 32-core VM. The three scenarios and the mix ran side by side, on eight cores each. In the second run of 92c384a5 and the third
of 0bd3ce0 the host withheld CPU time, and a capacity that was measured too low flatters the shares.

| | 0bd3ce0 | 92c384a5 |
|---|---|---|
| capacity before the burst, requests/s | 7,999, 8,102, 6,214 | 8,022, 5,690, 7,215 |
| burst, % of the capacity | 9, 9, 10 | 83, 100, 99 |
| dark site, % of one site's capacity | 8, 8, 9 | 100, 134, 107 |
| lowest share of the base load after any event, % | 4 | 97 |
| the mix at 2,000 requests/s: requests per CPU second | 1,282, 1,292, 1,189 | 1,297, 1,164, 1,296 |
| its image read p99, ms | 3.2, 2.9, 4.1 | 2.8, 3.3, 2.9 |
| its image upload p99, ms | 29.7, 29.6, 31.5 | 28.9, 28.7, 28.7 |

Not measured: ten times the capacity, a cold CDN, a mass delete, HTTPS and HAProxy. Of the lab's profiles, only `burst-3x`, `backfill` and `viral-clip` have run to their end.
A gateway with a seventh of a core still refuses 22, 27 and 22 of 50 uploads later than 2 s after a cut (d0be9477; 0bd3ce0: 25, 18, 21).
Batch traffic had no priority at the disks or in the directory; [batch-pacing.md](batch-pacing.md) continues from here.

## Production sizes

Three runs of `haystore-lab compare overload` at 2e597819, beside 0bd3ce0, on a quiet machine. Only one burst meets its target.

| | 0bd3ce0 | scheduler |
|---|---|---|
| `burst-3x`, % of the capacity | 32, 24, 37 | 69, 57, 119 |
| `backfill`, % of ordinary requests failed or retried | 94, 92, 94 | 32, 24, 8.6 |
| `viral-clip`, the same | 87 to 88 | 26, 13, 0.56 |
| image read p99 at the base load alone, ms | 39, 39, 68, 206, 138, 96 | 138, 170, 318, 90, 44, 58 |

## Cost

A held refusal stores demand. Clients with a few retries and no timeout now keep an overload going for longer: in the model of `scheduler_test.go`,
three retries at three times the capacity take 15 to 20 s to drain, at full goodput, against under 10 s before. A client with a timeout below the hold
sees that timeout instead of a 503.
