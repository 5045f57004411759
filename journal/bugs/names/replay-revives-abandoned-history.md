# A restore replays S3 writes that `accept-name-loss` had given up

Status: open

**Found by** a model testing the replay of the name logs.

**How it showed.** Both directories were rolled back, and the loss was accepted without a restore. A key whose PUT was lost was then deleted. A restore of a later backup served it again, and reported no gap.
If the lost write had deleted a bucket, the restore refused, and with `--accept-incomplete` it dropped that bucket and its keys, although the backup had them.

**Cause.** The logs keep the rows of the abandoned history, and a restore replays from at least 1 hour before its backup. A DELETE of an absent key writes no tombstone, so the abandoned PUT wins.
An abandoned tombstone of a bucket is newer than the live bucket's row. This concerns backups from before the rollback, and until about 1 hour after it.

**Fix.** None yet. `accept-name-loss` could record the range of versions that it gives up, for a restore to skip.

**Test.** `TestRestoreDoesNotReplayTheWritesOfAnAcceptedLoss` is expected to fail. It covers the deleted key, with a backup from before the rollback; the bucket's case has the same cause.
