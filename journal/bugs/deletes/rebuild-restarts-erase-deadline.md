# A rebuild or restore gave every delete a new date.

Status: fixed

- **Found by** models testing the restore tools and the directory.
- **Symptom:** With a deadline of 100 s, bytes stayed for 151 s without an alert. Volumes that were already erased counted as unreadable trash, so the audit failed and all gateways of the site withdrew.
- **Cause:** Scans and backups had no times, and the age of a volume's garbage counted from when the leader first saw it.
- **Fix:** Scans, backups and repairs of tombstones carry each entry's time, and scans name the volumes that the sender has erased. A rewrite drops the oldest deletes, so a shard with N deleted needles has garbage since the Nth latest delete. A delete that a restore finds only on a store or gateway has no saved time, and counts from the restore, which keeps its trash.
- **Test:** `TestRebuildAndRestoreKeepTheAgeOfUnerasedDeletes`, `TestImportDoesNotRestartTheTrash`.
- **Cost:** Two fields in sync records and backups, under cluster version 3.
