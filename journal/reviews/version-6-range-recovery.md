# Review of trimming, automatic splits and the recovery of ranges

Trimming lost acknowledged names in one documented recovery. That is fixed, and both defaults stay on.
The machine had a load average of 150 to 270, so no time below is a measurement.

## Fixed

| bug | test |
|---|---|
| Both sites ran on old disks without notice, took writes and trimmed. When one site's current disks returned, as the runbook asks, the merge deleted their names. Without trimming it kept them. [Version gaps](../decisions/directory/tombstone-trimming.md#a-trade-off) now exempt them. | `TestCurrentDisksKeepTheirWritesAfterAnUnnoticedLossAndATrim` |
| A lost bucket's leftover row failed `If-None-Match: *` in a new bucket of that name, and met `If-Match`. | `TestBucketThatIsCreatedAgainAfterItsLossHasNoNameOfTheLostOne` |

## Runs

| run | result |
|---|---|
| a backup with a split, deletes and a trim between its pages, and its restore (`TestBackupThatSpansASplitAndATrimRestoresEveryName`) | every name as acknowledged |
| real processes without table servers or faults, 102,478 recorded requests, 23 splits by load, trimming every 2 s | no wrong S3 answer, also after the loss of a site. The cores were saturated, and 4,700 S3 writes got 503, as native ones did. |
| the same at a third of the rate, 47,282 requests, 24 splits, 20 backups | no wrong S3 answer, and every backup complete. Up to the 15th split, **one of 3,061 PUTs and deletes got 503, and two completions did after 5 s,** at a split whose upper half took 4 s to reach its peer. Later the cores were saturated. |
| the rolling upgrade from cluster version 5 and its rollback, in a build that splits at one lookup a second and trims each second | no request failed; three splits under load after the commit |
| `directory recover` of two ranges in the directory members, without the other site | every name. A range that was split 2 s before the failure had no witness yet, and needed `confirm-disks`. |
| 22 simulator seeds of `trimming` with `migration`, `s3-puts`, `splits`, `returning-disks`, `rollback-ranges`, `restore`, `substitute-site`, `lost-directory` and `cut-link`; 12 of them after the fixes | no failure, but most seeds had only 1 to 7 faults |

Reading found no way to revive a name through a repeated or delayed PUT, a cancellation, a timer or a migration: none of them reads a trimmable tombstone.
An older backup needs no refusal. It has its own tombstones, and incomplete logs need `--accept-incomplete`, as before.

## Tests

Sixteen seeded changes of the product each failed the test that should catch them. They cover the tests of trimming, witnesses, `--give-up-replicas`, splits by load and the restore of ranges, but not `TestLostGroupsAreReplacedAtTheSameTime` or `TestBackupWithoutTheFirstRangeFailsAndHasTheOthers`.
`TestStatusSaysThatSeveralRangesHaveNoBackup` went with its warning. `TestRunbookAddTableServers` had stopped checking that the earlier directory's replicas stay, and does so again. It passed 8 runs with random pauses.

## Second reading of the version gaps

Another model read `b6280aec`. It keeps the lost writes in either order in which the two merges end, also if one starts over, and only cluster version 6 opens a gap.
It has one cost that was not recorded: [a lost write revives its key](../bugs/names/returning-disks-revive-trimmed-name.md) if that was deleted and trimmed after the loss. A test shows it. That is better than losing every such write, so the change stays.
Gaps beside a split or a restore were not run. A backup has the trimmed version and no gaps, so by the code its restore replays no lost write below that version.

## Leads

- **Every consumer of the feed of deletes got `feed_gap` in the saturated run,** around elections of both directories, although no disk was lost.
  `consensus` dropped a queued proposal whose context had expired, after `sitesync.PushSequencer` had released its successor. A test reproduces that, and it is [fixed](../bugs/deletes/reordered-pushes-break-feed.md). The run was not repeated, so it may have had another cause too.
- A delimiter listing of a new bucket still shows the common prefixes of a lost bucket's rows, which may be another tenant's.
- Only the objects' rows count towards `table.range_size`. A range that is mostly versions reaches `table.max_size` without a split.
- Ranges never merge, so a hot spot that moves every minute adds ranges without a limit, also in the directory members. One hot key adds none.
- `--give-up-replicas` cannot tell a server that is off from a lost one. It loses nothing while the other site has the range. Otherwise it deletes the copies that return, as its help says.
- An upper half whose first leader is not the proposer serves nothing until its peer has verified it, and logs a request for `confirm-disks` meanwhile. That took up to 11 s in the saturated run.

## Not tried

Automatic splits on an idle machine, a split at the default sizes, a restore of more than a few megabytes, a release's backup with trimming on real processes, and a stuck directory with several ranges.
