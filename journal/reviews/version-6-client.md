# The Go client in overloads and outages

A model that had not written [the call queue](../decisions/gateway/early-refusal.md) and [the failover](../decisions/tools/site-failover.md) read them, and recorded the client on 2 x 4 nodes as real processes, on five cores of a busy machine.
Each site had one client, with two configured gateways in each site. A gateway got 35 or 100 uploads/s, and nine in ten successful attempts of the first run had a token. The deadline was 30 s, and under 60 ms for 2% of the calls.
Each run ended with a listing, and with a read of every object, also from one site less one node.

| client and faults | uploads acknowledged; failed | reads | deletes | duplicates |
|---|---|---|---|---|
| before the fixes; 11 faults, one at a time: dark, paused and killed sites, cuts in one or both directions, paused and killed gateways | 18,271; 4,411 | 36,922 | 7,443 | 7 |
| after them; 24 such faults, two at a time, also killed leaders and an isolated gateway | 53,176; 19,626 | 231,528 | 24,006 | 31 |
| after them; 16 paused or killed gateways, two at a time | 32,435; 371 | 106,331 | 10,803 | 49 |
| that of `6e95e61a`; 10 faults | 18,206; 288 | 30,942 | 6,070 | 2 |

No acknowledged object was lost, no read had wrong bytes or a wrong 404, and no upload that began in a cut was acknowledged before its end. The latest successful read of a deleted object began 1.2 s after the delete.
After the runs of the fixed and the unfixed client, every slot and counter was free, and the limits were at their maximum.

Every duplicated upload was in progress when a gateway was killed or paused, which is [the stated limit](../../docs/use/guarantees.md#unanswered-uploads). Those with a token outlive the delete of the accepted ID.
In two more runs like the third, the accepted IDs of 66 duplicated uploads were deleted and erased. For 64 the status was `pending` and named the duplicate. The other two were `erased`, and so were their duplicates.
The third run had six statuses among 49 that named no duplicate, and those duplicates were not read afterwards. At least four of the 49 had no token, and so are discarded with the accepted ID.

## Fixed

| bug | evidence |
|---|---|
| A job with over 64 workers failed its items as fast as it could take them, once a cut had lasted for a second. Writes without a deadline within a minute now have a bound of 1,024. | 300 workers, a cut of 3 s: no failure with `6e95e61a`, 1,808 before the fix, none after it |
| If 64 long transfers held the slots, every other write was refused until one of them ended, although the link worked. | virtual time; now for at most 20 s |

**Calls with a short deadline still pay for the bound.** With deadlines of 30 s, those 300 workers lost 2,509 uploads. At 70 uploads/s a client, a cut of 4 s failed 460 of 560 uploads, against 14 with `6e95e61a`.
The bound does not ask whether the cluster has spare capacity. The changelog has the upgrade step.

## Other checks

- `put` and `delete` of 12,000 files outlasted a cut of 3 s, with this build and with `6e95e61a`.
- In virtual time, the nearest site went dark twice while a firewall dropped the packets to the other site's nodes. At 2 to 1,000 reads/s no read waited for a dial's timeout of 2 s. The slowest took 0.9 s, or 1.1 s without hedging.
- By reading: the token goes only to configured URLs, and to holders that one of those has named if reads need it. Probes have none. An ordinary redirect keeps it for the same host name, as `net/http` does.
- Eight mutations of `link_health.go`: three failed one case each of `TestOutageFailsNoWriteThatIsFewOrEarlyOrBatch`, and one failed `TestOutageIsForgottenWhileNoWriteIsRefused`. No test noticed the removal of `outageExpiry`; a new one does.
- The calls of those tests now have a deadline of a minute, so that their bound is still 64.

## Not tried, and leads

- Not tried: HTTPS, balancers, private reads, resumable uploads, clips, stripes, `RouteReadsFromSite`, a deliberate overload, and 4,096 reads in flight.
- While other tests competed for the cores, a paused and a killed gateway delayed reads for up to 13 s, although others were refused after 2 s. The third run had such pairs of faults, and its slowest read took 0.2 s.
- In that period one refusal in a cut took 3.3 s. Otherwise they took up to 1.7 s, unless a gateway was paused too.
- A gateway that got SIGTERM just before the other site was killed left the objects of four uploads that had failed with `link_down`.
