# An earlier release's `directory restore` dropped the names of a new backup

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** the restore ran on a machine with the old binary, and exited with 0. Every S3 key was gone.
- **Cause:** the backup's format version had stayed 1 when names and tenants were added.
- **Fix:** from cluster version 5 on, backups have format version 2, which earlier builds refuse. Until that commit they keep version 1, because a rollback must be able to restore them.
- **Test:** `TestEarlierBuildsReadABackupOnlyUntilClusterVersion5`.
- **Cost:** the format version.
