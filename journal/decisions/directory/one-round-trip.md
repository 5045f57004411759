# An S3 PUT in one round trip

## Problem

A PUT crossed the link for its needle, for the call to a remote home leader (half of the keys), and for the outbox's push. On a link of 60 ms it took two or three times as long as a native upload. The target was 1.3.
[The manual](../../../docs/design/names.md#a-put-in-one-round-trip) has the protocol.

## The plan that failed: pending rows

The plan was to commit a new key's row as *pending* during the append, to confirm it later, and to abort it after a gateway's crash if the volume's exact length lacks the needle. `pendingRowModel` has the counterexample:

1. The gateway's site has the needle and the pending row.
2. The link is cut, and the gateway dies.
3. A read meets the row. Its site is in the same state whether the other site got everything and the PUT was acknowledged, or got nothing.

| the read | result |
|---|---|
| returns the bytes | In the second case the create is aborted after the cut, so a read has returned an object that never existed. |
| answers 503 | In the first case an acknowledged object is unreadable for the whole cut, against P4. |

A listing has the same choice. The design would also have doubled the rows of each create, delayed a GET that follows its PUT, helped no overwrite, and added a state to listings, feeds, backups, the name log and takedowns.

## Options

| option | result |
|---|---|
| **The response travels with the push.** Both groups have a write when the peer commits it, so only the acknowledgement's way back cost the second round trip. | Chosen. Alone, it takes a PUT from 3 to 2 round trips, and a DELETE from 2 to 1. |
| **The site that gets the needle last commits the row,** on the word of its stores | Chosen. With the first, a PUT from the site that is not the key's home takes 1. |
| **The home delegates the write** to that site, under a reservation | Chosen. It takes the other PUTs from 2 to 1. |
| Either site orders creates, and the home wins a conflict | Rejected: the loser's row is visible during a cut, and is then undone. |
| Delegate only creates | Rejected: the peer has all earlier writes of the key anyway, and an overwrite needs no further rule. |
| Queue the delegations of one key | Rejected: a hot key would take 16 writes a second on 60 ms. The leader declines instead. |
| The content in the row, until the append ends | Rejected: each image would cross the link twice, and pass through ten Raft logs. |

## Wrong guesses

- "A needle that four stores have confirmed survives." Only the writer knows that. A reset connection or a hedge makes it discard the needle, and seal the volume without it. So an offer takes that right from it.
- "The home group has all writes of its keys." It no longer has after an election, so each leader first imports the peer's outbox. That adds no round trip, because both sessions open together.
- A merging peer reverts an abandoned delegated write to the row that it looks up. A write that the home had planned before would lose to that reversion. The lookup now waits for those.
- The peer's refusal of a stale write ID proves nothing, because the home may have called twice. The home therefore refuses an old base itself, with a margin of half the receipts.
- A delegated write first had the other site's hash throughout. That put its lifecycle timer into the wrong queue.

## Figures

`BenchmarkS3RoundTrips`: 150 KB at 100 requests a second, open-loop, on a link of 60 ms, with 2 x 3 nodes on 12 cores of an AMD EPYC and one shared disk. Other benchmarks ran on other cores.
The builds alternated three times. The host took 140 to 345 CPU-seconds from each of the first two pairs, and under 3 from the third. Each cell has the medians in ms, from site a and from site b.

| request | `5cd2948c`: first, second, **third** run | this protocol |
|---|---|---|
| native upload | 68/71, 67/73, **64/65** | 65/68, 66/70, **64/64** |
| new key, home in the gateway's site | 206/219, 226/186, **138/139** | 86/108, 98/112, **75/76** |
| new key, home in the other site | 289/250, 299/272, **198/194** | 86/111, 114/79, **76/77** |
| overwrite, home in the gateway's site | 216/191, 263/180, **138/139** | 102/111, 117/93, **77/75** |
| overwrite, home in the other site | 356/243, 286/242, **198/194** | 81/105, 130/79, **77/81** |
| DELETE, home in the other site | 208/158, 209/148, **134/130** | 119/84, 97/75, **71/75** |

A new key thus takes 1.17 to 1.20 times a native upload in the quiet run, where it took 2.1 to 3.1. In the noisy runs it takes 1.14 to 1.71, so the target of 1.3 needs a quiet machine.
Its p99 in the quiet run is 81 to 87 ms, against 66 for a native upload. The rest is a sync of the needle, two Raft commits, the name log and the witness file, in turn. On a memory file system they take 3 to 4 ms.
The three changes were measured only together. Their shares above are counts of round trips, and the DELETE shows the first alone.

## Costs

- A slow store of the other site is hedged after 50 ms instead of 40, and the refusal is one more write. If the table is slow, so is the hedge.
- A key that is being delegated makes its other writes wait for one round trip.
- The sender's name log gets an early acknowledged write half a round trip later. The other site's has it by then. If the link fails first, the sender [logs its outbox](../../reviews/version-6-puts.md#the-name-log).

## Tests

`delegationModel` has one key, an offer from each site, a plain write, and two faults among elections, splits and the exchange of a group's disks. A cut or a crash is the absence of steps. It has 1.96 million states, and finds each of eleven seeded bugs.
It has no ranges beyond a split's effect on epochs and the outbox, and no loss in both sites.

The simulator's kind `s3-puts` sends real S3 requests. It found `offer-skips-stores` in 2 of 6 seeds, `seal-drops-offered-needle` in 4 of 6, and `delegation-frees-key` in all 6. Only the model checks the lookup's wait for planned writes.
