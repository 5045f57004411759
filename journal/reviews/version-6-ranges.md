# Review of table servers, moves and splits

No run showed a lost acknowledged name, a stale 404, an incomplete or unordered listing, or a live key without its object.
All runs used real processes on four cores of a machine with a load average of 60 to 200, so their times are upper bounds.

## Runs

The first three recorded each request, conditional writes, copies, multipart uploads and listings among them, and checked necessary conditions of linearizability for each key.

| run | requests | faults | result |
|---|---|---|---|
| 6 servers a site, 13 splits | 100,349 | 25: servers killed, paused, isolated, drained, wiped and rolled back, up to four at once; cuts; directory leaders killed | no wrong answer. About half of the S3 writes got 503, since two faults ran at a time. |
| the same, 7 splits | 68,686 | 12: all servers of a site paused, wiped or rolled back; a directory rolled back and rebuilt; a site killed | no wrong answer, but **no final sweep**: site a was rebuilt while b had recovered only half of its ranges, and the rest stayed unavailable |
| no table server, no split | 35,367 | 10, of directories, a site and the link | no wrong S3 answer, and one range in the directory members |
| 9 splits by size, 60 ms link | 2,028 writes | none | none failed; the longest took 0.93 s |
| 3 splits by command, at a load average of 200 | 465 writes | none | none failed; **three took 1.07 to 1.23 s** |
| a backup of one range on servers, 6 splits, loss of both directories, restore | 551 keys | | all keys as acknowledged, in one range |
| both sites' servers rolled back to before a split | 569 keys | | every range refused. With site b's current disks, all keys were as acknowledged. |
| all servers of one site wiped, 10 ranges | 2,315 keys | | all keys as acknowledged |

The checker also flags each 410 for a deleted object's upload, which it does not know yet. `drain`, `undrain`, `safe-to-restart` and `remove-node` took server names, and refused a running or unknown one.
A backup of several ranges exits with 1, from the leader and from a disk, and keeps the earlier file.

## Fixed

- With `--names-from`, only the directory member's disk dated the backup. A restore replays the name logs from an hour before that date, so it would have skipped the writes since an older table server stopped, and reported no gap.
  The older disk now dates it. This was found by reading, and only the date is tested (`TestBackupIsDatedByAnOlderTableServerOfItsOwnSite`). A replica of another site or cluster is refused.
- Splits that had ended in an error took effect without the warning about backups, and automatic splits gave none. The command now warns first, and `haystore status` says so while there are several ranges.

## Leads

- **A range whose disks are lost in both sites has no way out but a restore,** and a split table has no current backup. `accept-name-loss` visits the ranges in order and fails at the first without a leader, so it accepts none of the later ones.
  `admin table ranges` fails too. The message, "directory member is not the leader", does not name the range.
- Groups are replaced one at a time, and each waits 11 s for the peer to accept it: 150 s for ten ranges of 200 rows. That is also the window for the loss above. The waits could overlap.
- After a rollback of both sites to before a split, the return of one site's current disks ended the refusals of the older ranges, but the split's upper half needed `accept-name-loss`. It had lost nothing.
- While a range merges, it reports that its site "has restarted without reaching" the other, although the link is up.
- The first split is irreversible and needs no confirmation.
- The date of `--names-from` is a file's modification time. A copy that resets it, or a server that restarted and stopped before it caught up, still postdates the names.
- In the run without table servers, six native objects stayed `pending` because their uploads had left a copy. It included a directory's rollback, a known cause, but they were not diagnosed.

## Replaced tests

The fixtures of `gateway/names` went from two pairs divided by hash, a mechanism that was deleted, to eight ranges whose clients start with an outdated map. Their assertions are unchanged.
`TestGroupRefusesKeysThatItDoesNotOwnOrOrder` still covers a read and a write of a foreign key, and a write of the other home site.

## Not tried

Splits by load, ranges above a few megabytes, a rolling upgrade, a substitution, full disks, power loss, a split during a migration, and the simulator.
