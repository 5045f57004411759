# A backup omitted the tombstones of volumes without a record.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** The backup after a restore had no tombstone of a volume that had been created and emptied since the earlier backup.
- **Cause:** It read tombstones through the list of volumes.
- **Fix:** It reads the full scan that an import gets. While the cluster version is below 3 it still reads the list, because the leader may be an older build.
- **Test:** `TestBackupHasTombstonesOfAVolumeWithoutARecord`.
- **Cost:** One new call.
