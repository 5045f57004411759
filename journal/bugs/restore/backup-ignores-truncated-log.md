# `directory backup --from-disk` exited with 0 although the log had lost its end

Status: fixed

- **Found by** a model reading the journal, and shown by one testing the operator's tools.
- **Symptom:** the write-ahead log of a stopped member was truncated between two records. The backup lacked tombstones, without a warning.
- **Cause:** a killed member leaves the same bytes, and the command succeeded for both. For a recycled log it guessed from the bytes after the last record.
- **Fix:** a log without Pebble's trailer makes the backup [incomplete](incomplete-backup-passes-verify.md), and so does a command that cannot be applied. The guess is deleted. A marker file from the clean stop was considered, but would have left the killed member's log undecided.
- **Test:** `TestUnreadTailOfTheWriteAheadLogIsReported`, `TestRunbookRecoverDirectory`.
- **Cost:** the backup of a killed member exits with 1, and its restore needs `--accept-incomplete`.
