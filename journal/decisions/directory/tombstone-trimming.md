# Trimming the tombstones of names

## Problem

Each delete left 40 bytes for good, and each split copied all of them into both halves, because a tombstone has only a hash of its name. Lifecycle rules add two more for each expired key.
A tombstone protects against three holders of the deleted row: a repeated push, a group on old disks, and the name log that a restore replays.

## Options

| option | result |
|---|---|
| by age | A disk or a backup that is older revives names, without any sign. |
| below the marks of the oldest restorable backup; refuse older backups, and replace older groups | the plan. A cluster without backups never trims, the table has to know which files an operator keeps, and a refused backup may be the only one. |
| **one trimmed version for each group** | chosen. It says that the state has the outcome of every write up to it, so a row below it that the state lacks was deleted. |

The third needs no limit by backups. An older backup has its own tombstones and the later deletes in the logs, and a newer one carries the version. So every backup that the logs cover stays restorable, and none is refused for its age.
A group on old disks is merged as before: each page covers an interval of keys, so its absent rows can be deleted at once.

A group trims up to the lower of both groups' confirmed versions. The delay of one interval is no part of that proof. It lets the nodes reveal a loss in both sites first.

## What stays

A tombstone is trimmable only if its home group says so. Those of cancellations and of upload groups carry a meaning, and those of cluster version 5 cannot be told from them.
A migration reads marker rows and no tombstone, but its deletes keep theirs anyway.

## A trade-off

If both groups merge at once, the one with the higher trimmed version could ignore the other's old rows, or take their union.
The union revives deleted names in the documented recovery, where current disks return to a peer that has merged from old ones (`TestCurrentDisksIgnoreTheTrimmedNamesOfAnOutdatedPeer`).
Ignoring them drops writes that both sites had lost, if the table went on and trimmed before those disks returned. That needs an accepted or an unnoticed loss, so it was chosen at first.

[A review](../../reviews/version-6-range-recovery.md) showed that the runbook covers the unnoticed case, and that the returning disks lost their writes for good. *Version gaps* tell the two cases apart.
Each epoch starts at the wall time, so lost writes lie between the old disks' last row and their first epoch. A group records that interval at each restart that may have lost entries, and removes every version that it stores later.
Only a merge uses the gaps, and a group deletes a row in one unless its peer merges too. So the rollback of one site works as before.

A group keeps eight gaps, since each command rewrites them. A merge takes those of a current peer, and otherwise drops them, as in a loss that marks reveal at once.
A gap needs 0.1 s of the wall time, so there is none while the versions are ahead of it, as after a clock that was stepped forward.

The rate of trimming is bounded at about 70,000 tombstones a second for each range, by the pages' pacing (computed). Its cost was not measured.

## The default

It is off. With the gaps, returning disks can [revive a deleted name](../../bugs/names/returning-disks-revive-trimmed-name.md), and without them they lose their writes. Untrimmed tombstones have neither fault,
and since ranges split, they cost only disk space. A fix has to keep the tombstones from after a gap until no current disks can return.
