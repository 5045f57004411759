# Only an upload's last attempt wins

## Problem

Either attempt of a hedged upload could win, so [only its gateway knew](orphans.md) which needle was the duplicate. That caused three known issues:
a lost gateway [left it live](../../bugs/uploads/hedge-duplicate-outlives-delete.md), and `erasure-status` searched for it by the volumes' times, which a
[wrong clock](../../bugs/time/leader-clock-hides-duplicate.md) or a [restore](../../bugs/restore/restore-erasure-searches-all-volumes.md) broke.

## Decision

An attempt cannot win once the next one is sent, and that one's needle names it. Each store that holds the needle reports it to its own directory, which commits a tombstone and a link between the two volumes.

| question | chosen | rejected |
|---|---|---|
| What is linked? | a pair of volumes, among whose deleted needles the check searches by content | a pair of needles: 20 billion rows at 1% of 2 trillion objects |
| How long does a store list an attempt? | until a minute after a store of that attempt has its tombstone | for ever: 0.8 bytes of memory per needle at the 5% budget, and millions of reports at each restart |
| What replaces the links after a restore, and for volumes of version 3? | all volumes of the writer, whose ID is in the superblock | copying the lists through jobs, which fails once a volume is empty |
| What if the hedge is the slower one? | a third attempt, also in the first volume, once the hedge has taken twice as long as the first, or 250 ms longer | only unused volumes, which fails uploads while no directory can open one |
| Does the orphan file go? | no: no needle names the last attempt of a failed upload | deleting it, which leaks those after a crash |

## A rolled-back writer

A writer that resumes from a snapshot of its memory names needles that it acknowledged after the snapshot. Stores' reports bypass the gateway's comparison of counts, so the directory has two checks of its own.

- A writer discards its losers before it reports a count that covers them. A named needle below the minimum length without a tombstone is therefore kept.
- A name includes the header's checksum, which a store on another machine compares. A reused sequence number is therefore kept, also by the writer's seal.

A check at allocation was rejected, because an idle spare volume may survive the rollback. [One case](../../bugs/directory/memory-rollback-seals-short.md) cannot be decided.

## Model

`internal/directory/attempts/model_test.go` explores up to three attempts, a lost writer, two rollbacks, a delete, compactions, index rebuilds and a restore.
Only `DecideAttempt` is the real code. Under the rules of version 3 it finds the live duplicate, the wrong `erased` and the lost object, and each of eight weakened rules fails too.

It refuted the first design, in which a shard could be removed once the directory had committed its report. A restore then lost the tombstone, and no needle named the duplicate any more.
It first assumed that no minimum length rises between a restore and the stores' next reports. That was wrong: a running writer's pending count can cover a duplicate
whose tombstone no store had, and the duplicate then stays. A writer therefore repeats each discard before its counts, until one succeeds 40 s after the first.

The wait for a store with the tombstone had no bound, so surplus shards stayed for ever once the earlier volume had lost its shards. An attempt now settles at once without a shard,
and otherwise after 40 s. A restore can then lose a tombstone that only absent disks needed.

## Cost

150 KB uploads over a 60 ms link, five nodes in each site, on four cores of a busy machine. Each of three alternating runs pauses a local store 15 times for each row. Medians and maxima in ms:

| upload | `0bd3ce0` | this design |
|---|---|---|
| not hedged | 74, 77, 77 | 74, 72, 72 |
| hedged around a paused store | 278, 279, 296; at most 597 | 181, 177, 183; at most 260 |
| hedged needlessly: the store resumes after 110 ms | 187, 210, 252; at most 417 | 186, 197, 181; at most 356 |

A needless hedge adds about 70 ms to an upload that could have ended at 110 ms. The old code spent as much on the tombstone's commit, whose removal is the whole gain.
The guess that needless hedges would make this design slower was therefore wrong for images.

It was right for clips, where each hedge repeats a long transfer. 56 clients sent 16 MB clips to 14 saturated nodes for 40 s. These are single runs:

| build | clips stored | hedges |
|---|---|---|
| `0bd3ce0` | 14 | not recorded |
| the last attempt wins | 1 | 70 |
| and each hedge runs twice as long as the upload before it | 9 | 68 |
| and a clip's stores get three times as long as its faster site took | 44 | 5 |
