# A backup that lacked names passed `verify` and `restore`

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** after a rollback of both directories the daily backup warned and exited with 0. Nothing distinguished its file from a good one, and restoring it lost every key of the previous backup.
- **Cause:** the warning was not stored in the file.
- **Fix:** a backup ends with a list of what it may lack. Unless that is empty, `backup`, `inspect` and `verify` exit with 1, and `restore` needs `--accept-incomplete`. The file is still written, because it may have the last copy of the signing keys.
- **Test:** `TestIncompleteBackupIsNotRestoredWithoutTheFlag`, `TestBackupThatEndsAfterAGzipMemberIsIncomplete`, `TestRunbookRecoverDirectory`.
- **Cost:** a flag, and a third gzip member. A file that an earlier release wrote with that warning has no such record.
