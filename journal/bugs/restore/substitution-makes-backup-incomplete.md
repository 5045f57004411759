# A backup from the hour after a substitution needed `--accept-incomplete`

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** the restore refused the names, because each gateway of the substitute had "lost entries with its data_dir". All of them were older than the backup.
- **Cause:** a new `data_dir` in a rebuilt or substituted site logs a gap until its first start. A restore reads the logs from at least an hour before its backup, because of the clocks, and so met that gap. A rebuilt site or a wiped gateway had the same effect.
- **Fix:** the gap records the directory's version, which includes the new process. A backup that has reached that version began after the earlier `data_dir` was gone, and ignores the gap.
- **Rejected:** comparing the times, which hides a true gap of a gateway with a slow clock.
- **Test:** `TestNewDataDirectoryLeavesAGapOnlyAfterAnEarlierBackup`.
- **Cost:** a field of the log and of a message. A gap without it counts as before.
