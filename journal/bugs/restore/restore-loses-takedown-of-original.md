# A restore kept a takedown but not its mark on the original, so `recover` published the content.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a recovered object was taken down after the backup, while its original's stores were down. After the restore, `recover` accepted the original.
- **Cause:** the gateway logged only the named IDs, and not the marks of their linked copies.
- **Fix:** it logs the copies too, with status 0. A restore imports their marks but no tombstones, because a copy may be live.
- **Test:** `TestRestoreKeepsTheTakedownMarkOfAnOriginal`, `TestTakedownLogMarksACopyWithoutDeletingIt`.
- **Cost:** a log line for each copy, which older builds skip.
