# A restore replayed S3 writes that `accept-name-loss` had given up

Status: fixed

**Found by** a model testing the replay of the name logs.

**How it showed.** Both directories were rolled back, and the loss was accepted without a restore. A key whose PUT was lost was then deleted. A restore of a later backup served it again, and reported no gap.
If the lost write had deleted a bucket, the restore refused, and with `--accept-incomplete` it dropped that bucket and its keys, although the backup had them.

**Cause.** The logs keep the rows of the abandoned history, and a restore replays from at least 1 hour before its backup. A DELETE of an absent key writes no tombstone, so the abandoned PUT won.
An abandoned tombstone of a bucket is newer than the live bucket's row.

**Fix.** The logged acceptance has the highest version that the table kept, and a backup has the highest version at its start.

| backup | the restore |
|---|---|
| after the acceptance | omits every logged row up to the acceptance |
| before the rollback | omits the rows between the kept version and the acceptance |
| of the abandoned history | refuses without `--accept-incomplete` |
| before an acceptance that followed an incomplete restore, a cut, or writes on the old disks | refuses too, since the abandoned versions are no known interval |

A restore leaves a tombstone with its highest version, so the acceptance that ends it gives up nothing, and the same backup restores again.
The acceptance holds the group's lock, which also fixes [another bug](accepted-loss-returns-after-rollback.md).

**Rejected.** Tombstones for absent keys would protect only the keys that clients touch, and an abandoned delete would still remove a key that the backup has.

**Cost.** A third pass over the logs if they have an acceptance. `accept-name-loss` waits up to 2 s for the other site's rows.
The acceptance is final for a restore of an earlier backup, even if current disks return afterwards and their rows are merged.

**Tests.** `TestRestoreDoesNotReplayTheWritesOfAnAcceptedLoss`, `TestRestoreNeedsABackupFromAfterAnAcceptedLossThatLaterWritesHadHidden`, `TestRestoreReportsTheAcceptedLossOfAnIncompleteRestore`, `TestLossFilterKeepsTheWritesBetweenConcurrentAcceptances`.
