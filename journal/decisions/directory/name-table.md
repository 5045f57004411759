# The name table

## Problem

S3 needs a mutable map from names to IDs with P1 to P4. The directory's sync merges only records that grow, in any order. Overwrites and conditions need one order for each name,
and no majority spans two sites. [The manual](../../../docs/design/names.md) describes the result. The options below were argued, not built, unless they have figures.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where are conditions evaluated? | At the home leader, under a lock on the name. The receiver compares versions in the same way. | In `Apply`: each cold lookup would block all read barriers. |
| What makes a write idempotent? | A receipt for every outcome, refusals included. The gateway deletes its object after a 412, so a delayed duplicate must not succeed later. | A bitmap of bound needles covers neither deletes nor refusals. |
| When do receipts expire? | A write's ID has a position of the group, and the group refuses positions that it has trimmed. | An expiry by wall clocks. The price is one more round trip for a gateway's first write. |
| How is a rollback found? | One mark of the peer, which only a compare-and-set can move to a new epoch. A rebuilt group lacks that mark too, so rebuilds need no code of their own. | Using the directory's verdict: its version does not move when a name is written. |
| Who verifies a restarted history? | The leader alone, which commits the branch's term. A quorum of old disks always starts another branch, so the stored value cannot mislead. | A check by each member, as the directory's stuck members need. A stuck table member simply reads nothing. |
| Who leads? | The directory's leader. That brings its handover in partial partitions, and the nodes' marks with no further call. | Independent leaders: a second copy of the connectivity probes. |
| How is the group founded? | The directory commits the founders, and then the group's ID. | Founders that bootstrap whenever their disk is empty: a wiped sole founder would form a second group. |
| What if only the table loses its quorum? | `directory recover`, by the operator. | An automatic takeover: while the two memberships differ, two groups could both serve reads. |
| What does a tombstone keep? | A 128-bit hash of the key. A merge then ends with a sweep of the group's own rows. | The key: names can be personal data, and tombstones are permanent. |
| How is a bucket deleted? | A fence for each generation, which any writer can overtake. | A state "deleting": a crashed gateway would leave it behind. |

What the directory and the table share is in [the entry on pairs](pair.md).

## Figures

| | result |
|---|---|
| a name of 59 bytes with an MD5 ETag and 46 bytes of attributes, compacted (300,000 rows) | 176 bytes |
| its tombstone | 39 bytes |
| disk of an empty cluster of 2 x 3 nodes: without the table; with it; without Pebble's preallocation of its log | 178; 354; 178 MB |

24 GiB hold 146 million such names. The manual states 100 million, which leaves room for the log and for compactions.

No speed has been measured on a quiet machine; `BenchmarkNameTable` is for that. In one run with all processes on three overloaded cores, 256 callers got 2,000 writes/s.
3,072 callers got 1,200, and 158 of their 9,608 writes timed out. A gateway therefore no longer hedges a write while its leader answers others. Those figures include that change, whose own gain is unmeasured.
An idle cluster used about a fifth more CPU with the table, also in one run.

## Wrong guesses and failures

- A backup first failed unless the table had merged. `TestRunbookRecoverDirectory` showed that the table then prevented the backup of the keys, in the very disaster that needs it.
  It now saves what it can, says so, and replaces no file. A backup right after a bootstrap then failed, so it waits up to 15 s for the merge.
- Receipts were first trimmed by row versions. Versions now jump with the wall time in each epoch, so that a write on an abandoned disk loses to later ones. Receipts count outbox entries instead.
- An abort that a rollback loses can return with its disks, after the upload was completed. Its queued IDs are then live. Each such row therefore names the object's key, and the leader omits the IDs that this key has.
- A full table first accepted overwrites, which still grow the garbage queue.

## Tests

The simulator's kind `names` passed all 46 runs of one or two minutes of faults, in five mixes. The first seed found each of the five seeded bugs of the table.

## Loss in both sites

At first, two groups that were rolled back at once merged each other and served the old names. [The fix](../../bugs/directory/both-sites-lose-names-silently.md) makes them answer 503 until an operator accepts the loss.
