# Hedging the Go client's writes

**Problem.** With one of eight gateways paused, 80 of 1,851 uploads took 10 s, in three waves. Writes were not hedged, reads and writes kept separate
health records, and an avoidance ended by time, so real uploads were the probes. Behind a cut rack, calls waited for the dial timeout of 2 s.

**Decision.** A monitor cancels an overdue attempt, and the ordinary retry loop sends the next. So a call never has two attempts in flight, and only the
last answer counts, which attempt tokens need. The monitor first probes the attempt's gateway and one other:

| probes | action |
|---|---|
| the other answers 100 ms earlier | Move there. This needs no budget, and applies to every call that can be repeated, of any size. |
| anything else | Hedge a delete or an upload of up to 1 MiB, within a budget of 2%. Otherwise keep waiting. |

| rejected, by argument | why |
|---|---|
| only a budgeted timer | At 1,000 uploads/s, one paused gateway of eight takes 25 uploads before the first timer expires, which exceeds a sensible burst. A clip's latency has no useful percentile. |
| a fixed timeout for the probe | On a slow uplink, or in a stalled client, every gateway would look dead. |
| counting a hedge as the gateway's failure | Behind a balancer, one slow store would send all reads to the other site. |
| a hedge at the 95th percentile | It discards an attempt that is nearly done. Simulated on a link of 60 ms, it raises the p99 from 101 to 139 ms. |

The time that an attempt has spent sending extends its delay, so a pause of a second does not restart an upload of a minute.

The first version probed when the hedge was due. On 2 x 8 nodes with one paused, the slowest upload of 1,800 fell from 10.5 s to 494, 546 and 530 ms. The paused node
also held registers, which cost the replacement 200 ms and tripled the hedge's delay. So the probe now starts after half of that delay. That showed no gain against the
servers of version 5: 489, 764 and 479 ms, on three cores of a busy machine. With upload tokens, which skip the registers, the same runs gave 86, 345 and 37 ms.
The reads often find the pause before any upload meets it.

`net/http` replays no upload that has a body, because the client sets no `GetBody`. It can replay an empty one: over HTTP/1.1 on a reused connection if that has an
`Idempotency-Key`, and over HTTP/2 after a `PROTOCOL_ERROR`.
