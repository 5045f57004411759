# The calls of a register

**Problem.** Keys, signed paths and tus keep their [registers](../../../docs/design/registers.md), and phones use the last two. With one paused holder an upload took about 190 ms: 20 ms for the last holder, a second prepare, 100 ms
for its accept, and two round trips for the remote copy. A small upload with a random key made 11 calls, and cost three times the CPU time of one without. At 4,900 nodes, each revision of the layout sent 486 kB to each node.
A snapshot of the log blocked all votes.

## Changes

| change | gain alone |
|---|---|
| The wait for the last holder counts its earlier silence, which the caller's queue for that node knows. | Only the first prepare waits, beside its append. No detector or list of suspects is needed, and the holder still gets every request. |
| The prepare is not repeated after a missing answer. | One phase, which is a round trip for a remote home. The rule for prompt losers had made the repeat unnecessary. |
| A node of the other site runs both phases of the remote copy. | One round trip instead of two, also for tus. |
| Requests that arise during a call to a node share the next. | 11.1 calls became 6.5 to 7.9, with 16 nodes on one saturated core. |
| The layout travels as runs of the base's members, and a bitmap of transfers. | 275 to 705 bytes instead of 486,000, for a restart and its transfers among 4,900 nodes. |
| The snapshot is written beside the log, and gets the later records before its rename. | No vote waits for it (tested in virtual time). Listing the entries still holds the mutex. |

The first three were measured only together.

## Not built, or removed

| option | why not |
|---|---|
| prepare the remote copy beside the append | It also leaves one round trip, but wastes a prepare whenever the holder is only late, and gains nothing for a change without an append. |
| write the copy's value beside the append | A copy must be a chosen value, and the ID is unknown until the append ends. |
| keep a busy node's queue closed for 10 ms after each batch | Tried on 2 x 4 nodes, with local keys. Calls fell from 4.4 to 2.6 for each upload, but the CPU time only from 1,003; 1,030; 972 µs to 963; 917; 919. With random keys it did not change. |
| no prepare: an empty register takes a value in a shared first ballot, which counts if all three accept | It would halve the calls at any size of site, whereas batches form only where one gateway calls one holder hundreds of times a second. But a holder that has missed a value then accepts a second one, in a later epoch, which outranks the first. Ranking such values by their earliest epoch lets a returning holder's expired key replace a live one. It needs its own model. |
| promises without a sync | It halves the syncs, but spends the tolerance for one old log on each power loss. |

## What failed

- The wait first grew with the majority's time without a limit. A holder's silent second after its restart then cost two.
- An accept first waited for refill sources, which it never calls (found by reading).
