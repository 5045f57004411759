# The cost of control calls at full size

## Problem

[Multiplexing](../transport/multiplexing.md), the [group commit of deletes](../gateway/delete-spacing.md) and [partners](partners.md) had been measured only on small clusters. With 2 x 1,500
simulated nodes on separate machines, 20,000 deletes a second brought the leader down, and leases expired.

## Runs

Each cell is one run on the same machines. The columns have 100,000 volumes, except where 10 million are marked.

| | `973e8bc` | before | paced and pooled | and indexed partners (10 million) |
|---|---|---|---|---|
| leader's cores, idle | 0.7 | 2.0 | 1.6 | 1.8 |
| at 2,000 deletes/s | 1.4 | 3.1 | 2.5 | 2.8 |
| 20,000 deletes/s: confirmed | all | 5,700/s, 80 late leases (10 million) | all | all |
| their p99 | 0.34 s | 14 s (10 million) | 0.68 s | 0.61 s |
| all gateways open their volumes | 6.0 s | 17 s, over 18 s, over 20 s | over 18 s | 7.7 s |

- **Pacing.** A gateway with 13 deletes a second never batches within 5 ms, so each delete was a call. The removed spacing had been the only bound. A busy leader now
  answers with each gateway's share of 4,000 calls a second. A leader that is already overloaded answers nothing, so a gateway also backs off by itself. A fixed share would be
  simpler, but would slow a lone client in a large site to three deletes a second.
- **Pooling.** Heartbeats, deletes and Raft messages use one pooled connection while it is idle. It is dialled only after a success, so a slow member gets no extra handshake.
  Pacing is inactive in the first two rows, so their gain of a fifth belongs to pooling, together with heartbeats no longer waiting for the site's condition to be evaluated.
- **Partners.** Listing them took half of the time under the fleet's lock, mostly in cache misses on node names.

The leader still takes about twice the CPU time of `973e8bc`. Its profile under deletes is flat, and the rest of the cause is not established.

## The limit of 64 placements stays

It was meant to bound connections, and there is now only one. Without it, site a allocated almost no volume in 20 s in both of two runs, and in the one that we read in full, heartbeats and deletes timed out.
