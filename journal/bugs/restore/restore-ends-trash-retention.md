# A restore ended the trash retention

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** both directories were down for longer than the remaining retention. One second after the restore the deleted objects left all disks, whereas a restart after the same outage kept them.
- **Cause:** the backup's dates were imported unchanged, and a new directory records no jump of the elapsed time before its first count.
- **Fix:** the restore adds the time since the backup to each tombstone's date. The backup's time is the earlier of its machine's and its directory's, and the restore's is the later, so one wrong clock shortens nothing.
- **Test:** `TestRestoreKeepsTheAgeOfEachTombstone`.
- **Cost:** the time for which the directories ran after the backup does not count either, so erasure is later by up to that much.
