# One implementation of a pair

## Problem

The directory and the name table each keep two Raft groups in sync. Ranges of names will run thousands of pairs, in processes of their own. A review counted about 1,500 lines on each side
that implement an outbox, positions, verification and a merge, and guessed that one package would save 1,000. Stored bytes and the messages of cluster version 5 had to stay.

## What is shared

| part | before | now |
|---|---|---|
| pipelined pushes, trimming, the link's timeout | shared | `pair.Sender` |
| the session: exchange of marks, full scan, waiting for a merge, pushes | twice | `pair.Sender`, with a `Session` from the application |
| the pacing of comparisons | twice | `pair.Comparison` |
| each member's steps: replacement, recovery with a bare quorum, divergence, checks, renewal of the witness | twice | `pair.Guard`, with a `History` from the application |
| Raft's calls | one method name for each group | `consensus.Router`, by a key in the envelope. Today's groups have key zero, which is omitted. |

## Wrong guess

It saved no lines: 419 were removed and 541 added, without tests. The gain is that each sequence of steps has one definition. The rest has the same purpose on both sides, but is not the same logic:

| part | directory | table |
|---|---|---|
| a mark | one version, which skips a random gap in each epoch | a random epoch and a Raft index, with records of the covered epochs of both groups |
| the verification | each member's own, in memory, because a stuck member still grants leases to stores | a command of the leader |
| a merge | a union of records that only grow | the higher version of each row, a sweep for tombstones, and the reversal of unacknowledged writes |
| a new session | continues after the confirmed entries, and members read the peer's outbox | repeats all untrimmed entries |

Options for those, argued and not built:

| option | verdict |
|---|---|
| Interfaces over both kinds of mark | Each implementation would keep all its lines, and gain an adapter. |
| Move the directory to the table's marks | Every store's cursor is a directory version, so all nodes and backups would need a migration. |
| Let a verified directory hold the marks of each range | The next step. It deletes most of `table/verification.go` instead of sharing it, and needs cluster version 6. |

## Limits of the router

A blocked member holds the connection of its sender for up to 250 ms, once, before its messages are dropped. That now also delays the other groups on the connection.
Heartbeats are not merged across groups, and each member has its own block cache. Both suit a few replicas on a server, but not the [16 of two trillion names](range-size.md).
