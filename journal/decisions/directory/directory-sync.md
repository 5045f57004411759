# Sync between the directories

## Problem

Two sites share no majority, yet a delete or a new volume may be acknowledged only once both have it, and a directory
that was rebuilt from nothing must not grant a lease before it has every acknowledged tombstone.

## Options

These were compared on paper; only the last was built.

| option | why not |
|---|---|
| the peer pulls from a version index of all facts | a permanent index entry per tombstone delta, and a fold would split a manifest from its parts |
| ship the Raft log | it is truncated, and most of it is site-local |
| outbox trimmed on confirmation, plus a full scan for a new peer | chosen: no permanent cost, and a record stays whole |

## Why the scan misses nothing

The hard case is the old directory of a rebuilt site that is still running somewhere. The survivor commits the new
incarnation first, which makes it refuse the old one, then passes a read barrier, and only then scans. Whatever the old
directory confirmed or sent is committed before that barrier. Whatever comes later stays in the outbox, because the
command that trims it names the incarnation that confirmed.

The receiver commits the scan position with each page, so neither side's elections restart the scan. Pages end between
volumes: a fold during the scan may move old tombstones to a key on either side of a finer position.

The scan and the outbox run one after the other, so the survivor refuses deletes during an import. Running them side by
side would lift that, but uploads are refused until the import ends in any case.

## Lease sessions

The transport may execute a request twice. Treating a repeated step 0 as "start over" looks harmless and is not: the
store may get the first execution's response while the second takes the pending updates, and the next step is then
granted without them. Every repeated step is a conflict. `TestGrantCoversEveryEarlierTombstone` repeats requests and
commits deletes and snapshots wherever a renewal releases its lock.
