# A backup whose time was over an hour ahead made the restore skip logged deletes.

Status: fixed

- **Found by:** a model reading the code. It was not run on real processes.
- **Symptom:** the restore asked the gateways only for entries from an hour before that time.
- **Cause:** the time comes from one machine's clock, or with `--from-disk` from a file's time, which a copy of `data_dir` changes.
- **Fix:** the restore starts from the directory's time of the backup's latest volume or tombstone, if that is earlier.
- **Test:** `TestRestoreReadsTheLogsFromTheLatestRecordOfAPostdatedBackup`.
- **Cost:** none.
