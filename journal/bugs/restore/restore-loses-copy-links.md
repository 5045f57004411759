# After a restore, `erasure-status` said `erased` despite a copy, and `recover` published content that was taken down.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** for a tus upload or a recovery after the backup, four volume files kept the chunk or the original, and a takedown did not bar the original's recovery.
- **Cause:** only the directories stored copy links.
- **Fix:** each gateway also logs its links, and the restore of a backup of cluster version 3 imports them.
- **Test:** `TestRestoreKeepsCopyLinksThatAreNewerThanItsBackup`.
- **Cost:** a sync beside each commit of links. About 200 bytes in `data_dir` for each: four days for a chunk, and 90 for another copy. Two fields in `ListGatewayRecords`.
