# The backup of an empty, fenced or rolled-back directory counted as complete

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** after a bootstrap of both directories without a restore, the daily backup replaced the last copy of the keys by an empty file, and exited with 0. So did `--from-disk` on a fenced member, with its outdated records.
- **Cause:** only the name table and the log's end could make a backup incomplete.
- **Fix:** no backup replaces a file of the same cluster that has a further key. A backup is [incomplete](incomplete-backup-passes-verify.md) if both directories are new and a store has reported a lost key, until `confirm-new-cluster`. So is one from a member that has recorded its replacement or an unrepaired rollback.
- **Rejected:** counting every lost key. That record is permanent, so no backup would be complete after `--skip-keyless-volumes`.
- **Test:** `TestBackupOfNewDirectoriesDoesNotReplaceThatOfTheLostOnes`, `TestDiskOfAFencedOrRolledBackMemberGivesAnIncompleteBackup`.
- **Cost:** after a key is given up, the earlier file has to be moved aside once.
