# Recovery of many ranges

## Problem

A [review](../../reviews/version-6-ranges.md) of the first splits found four gaps. A split table had no backup. Nodes witnessed only the first range.
Lost groups were replaced one at a time, in 150 s for ten small ranges. A range that both sites had lost stopped `accept-name-loss` and `table ranges` for all later ones.
[The design](../../../docs/design/ranges.md#recovery) has the result.

## Witnesses

| option | result |
|---|---|
| every node keeps every range | 13.5 million marks a second at 4,100 nodes and 3,300 ranges (computed) |
| one version for the table, which every range advances with the clock | an idle commit for each range and second, and one unavailable range stops it for all. It cannot cover a write before its acknowledgement. |
| nodes witness only the directory's marks | reveals that the directory is old, but not which range has lost a write |
| **the writing gateway, and a shard of the nodes** | chosen. The gateway appends to a log before it acknowledges, so a write costs the same for any number of ranges. |

A node presents each mark once to each leader of the directory. It also presents the range's first key, and the directory records a boundary that it lacks.
The alternative, passing the mark to whichever group has that key, is unsafe: a deposed leader from before the split would keep a version that its half never reaches.

```sh
go test ./internal/table -run '^$' -bench DirectoryWithManyRanges -benchtime 1x
```

One run on three cores of a busy machine, with a real directory of one member, and models of 4,100 table servers and 4,100 nodes. CPU times include the callers'.

| 3,300 ranges | |
|---|---|
| one second of reports, each range with new marks | 0.81 s of CPU |
| one second of heartbeats: no range has changed; all have | 0.33 s; 0.64 s |
| ranges of one node, at most | 21 |
| witnesses of one range in one site, at least | 8 |

The marks that gateways present for their own writes, and the presentation after an election, were not measured.

## Backup and restore

A backup stays one file, so that its replacement is atomic. Each page is a gzip member with its range's bounds, and 32 ranges are scanned and compressed at a time.
A restore founds all ranges on the table servers with one command, because the directory members' disks could not hold them. Its reading is still serial, which will limit a restore of terabytes. No large one was timed.

Versions of different ranges cannot be compared. So accepted losses, unconfirmed writes and the restored version are kept for each range, and a logged row without an owner key carries its range's bounds.
The filter that dropped the objects of a bucket created during the scan is gone: it needed the first range before all others, and the restore drops the same rows.

**One archive instead of the gateways' logs** was not built. The name log needed one field, and an archive is a new process with a failure model of its own.

## Lost groups

The limit of one transfer for each server no longer applies to a new group, which only reserves its peer's size. In virtual time, with five servers a site and 24 small ranges,
a site serves 38 s after all its servers were wiped, and 14 s after a rebuild of its directory. The rebuilt ranges had left the directory member after 109 s.

`--give-up-replicas` is a flag of its own, because an acceptance for one range must not delete another whose servers are only off. It prefers a forced recovery from any running replica to an empty group.

## Bugs

| bug | found by | fix |
|---|---|---|
| A rebuilt or rolled-back site took the first range's version from its nodes before it had split again. An idle upper half inherited it, and then both sites refused that range as lost. | 3 of the first 4 seeds of `splits,returning-disks,trimming` | The upper half inherits only a loss that a merge has recorded, and no verification while its parent has one. |
| The earlier fix for that withheld the versions while the directory's record was narrower. It missed a directory without the record, and left a new upper half without its version for one report. | reading | removed |
| A group from before a split was verified by its equally old peer, and answered 404 until it split again. | `TestNodesRevealARollbackOfEveryProcessInALaterRange` | It neither serves nor counts as verified. |
| Table servers outlasted a rollback of their directory, which told them before its verification that a taken-down key was live. | seed 11 of `table-servers,trimming,rollback-ranges,restore` | That call waits for the verification. |
| After the loss of a bucket in the first range, a new bucket of that name got 503 for every listing, because the other ranges had rows of the old one. | reading | Such rows count as absent. |

**A wrong guess:** the first failed seeds were taken for the known limit that only a newer row ends a loss. The logs showed a healthy site being told a version of another range.

## Seeded bugs

Seeds of 100 virtual seconds of faults.

| bug | kinds | first seed that found it |
|---|---|---|
| a merge keeps the rows whose tombstones are trimmed | `trimming` | 1 |
| a group imports rows below its trimmed version | `trimming,returning-disks` | none of 6, and 1 once the fault deleted names of its own |
| nodes present only the first range | `rollback-ranges` | 6, and 1 once the check read the range directly |
| a backup omits the rows of later ranges | `restore,trimming` | 2. Without the trimmed version, the logs hid the omission. |
| a restore skips the logs of later ranges | `restore` | 1 |
| the directory does not record a presented split | `rollback-ranges` | none of 6, so only an in-process test covers it |

With real processes, 100,000 names in four ranges were saved in 0.6 s, and restored with 239,000 logged rows in 16 s, including a bootstrap.
After nine of ten table servers were killed, `--give-up-replicas` brought all of them back from the last one in 21 s. Both are single runs on three busy cores.
