# `directory backup --from-disk` omitted all names without a warning

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** a member had discarded its corrupt name table, and was stopped before it had a new one. The backup and `verify` exited with 0, and after the restore every bucket was gone.
- **Cause:** `table.ReadStoppedMember` took an absent table for a cluster without names.
- **Fix:** from cluster version 4 on, an absent table makes the backup [incomplete](incomplete-backup-passes-verify.md). Earlier files of that kind lack the names' gzip member, and count as incomplete too.
- **Test:** `TestDiskWithoutANameTableGivesAnError`, `TestBackupThatEndsAfterAGzipMemberIsIncomplete`.
- **Cost:** none.
