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

## Costs

- A slow store of the other site is hedged after 50 ms instead of 40, and the refusal is one more write. If the table is slow, so is the hedge.
- A key that is being delegated makes its other writes wait for one round trip.
- The sender's name log gets an early acknowledged write half a round trip later. The other site's has it by then.

## Tests

`delegationModel` has one key, an offer from each site, a plain write, and two faults among elections, splits and the exchange of a group's disks. A cut or a crash is the absence of steps. It has 1.96 million states, and finds each of eleven seeded bugs.
It has no ranges beyond a split's effect on epochs and the outbox, and no loss in both sites.
