# The calls of a register

**Problem.** Keys, signed paths and tus keep their [registers](../../../docs/design/registers.md), and phones use the last two. With one paused holder an upload took about 190 ms: 20 ms for the last holder, a second prepare, 100 ms
for its accept, and two round trips for the remote copy. A small upload with a random key made 11 calls, and cost three times the CPU time of one without. At 4,900 nodes, each revision of the layout sent 486 kB to each node.
A snapshot of the log blocked all votes.

## Changes

| change | gain alone |
|---|---|
| The wait for the last holder counts its earlier silence, which the caller's queue for that node knows. | Only the first prepare waits, beside its append. No detector or list of suspects is needed, and the holder still gets every request. |
| A relayed prepare that lacks an answer is repeated only once it is 250 ms old. | One round trip for a remote home. |
| A node of the other site runs both phases of the remote copy. | One round trip instead of two, also for tus. |
| Requests that arise during a call to a node share the next. | 11.1 calls became 6.5 to 7.9, with 16 nodes on one saturated core. |
| The layout travels as runs of the base's members, and a bitmap of transfers. | 275 to 705 bytes instead of 486,000, for a restart and its transfers among 4,900 nodes. |
| The snapshot is written beside the log, and gets the later records before its rename. | No vote waits for it (tested in virtual time). Listing the entries still holds the mutex. |

## Measurements

The first three changes were measured only together. `4f7163d8` ran alternately with `3c2d29b2` plus `b21d9cfc`, three times each, on a separate 32-core machine with five measurements side by side, on tmpfs, with a link of 20 ms.
The first run of `4f7163d8` was slow in all rows.

| measure | before | after | target |
|---|---|---|---|
| image upload with a random key, p99 from 2 s after one of a site's eight nodes is paused, ms | 202; 194; 193 | 83; 52; 57 | 90 |
| the same after it is killed | 85; 71; 71 | 55; 52; 52 | 90 |
| 5 to 30 KB, 512 clients, random keys: calls for each upload | 8.5; 7.7; 7.8 | 4.6; 4.5; 4.5 | |
| the nodes' CPU time for one, µs | 2,802; 1,869; 1,859 | 1,667; 1,573; 1,592 | |
| that over the time without a key | 2.5; 2.6; 2.4 | 2.4; 2.2; 2.1 | near 1 |
| 1,000 bytes at 1,000/s on 2 x 4 nodes, µs: no key | 1,699; 1,400; 1,499 | 1,383; 1,424; 1,499 | |
| a local key | 3,051; 2,584; 2,635 | 2,645; 2,570; 2,674 | |
| a random key | 2,886; 2,758; 2,703 | 2,844; 2,740; 2,842 | |
| a signed path, with the request for it | 2,934; 2,820; 2,744 | 2,825; 2,611; 2,725 | |
| the Go client's slowest upload with a paused gateway, ms | 92; 93; 313 | 85; 86; 383 | 500 |

The latency meets its target, and **the CPU time misses it**. Batching saves about 15% in saturation, and nothing below it, where no call finds another in progress. Six calls and their log writes still double the cost of a small upload.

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
- The repeat of a prepare was first dropped altogether, since a prompt loser is discarded without a proof. On a busy machine, `TestOvertakenRepeatIsDeletedWhileAHolderIsDown` then failed in 5 of 12 runs, and in none of 12 with the repeat.
  A relayed loser can still stay until the holder returns, if its proposal takes over 0.9 s.
- An accept first waited for refill sources, which it never calls (found by reading).
