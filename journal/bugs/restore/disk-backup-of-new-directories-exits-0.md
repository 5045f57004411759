# A backup from the disk of a new directory without the stores' keys counted as complete

Status: fixed

- **Found by** a model testing recovery.
- **Symptom:** after a bootstrap of both directories without a restore, `--from-disk` exited with 0, and had no key of any uploaded object.
- **Cause:** only the live backup had [the check for lost keys](backup-of-outdated-directory-counts-as-complete.md).
- **Fix:** the backup from a disk applies that check to the member's state and bootstrap file.
- **Test:** `TestDiskOfANewDirectoryWithLostKeysGivesAnIncompleteBackup`.
- **Cost:** none.
