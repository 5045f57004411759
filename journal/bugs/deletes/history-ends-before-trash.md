# The delete history can be shorter than the trash retention.

Status: fixed

- **Found by:** a model reviewing the journal.
- **Symptom:** by the default sizes, above about 500 deletes a second `recover --since` exits with 1 for a range that is still in the trash. It then searches the gateways' logs.
- **Cause:** `TrimHistory` keeps to `delete_history_size`, whatever the records' age.
- **Fix:** from cluster version 6, the records beyond that size move to [archives](../../decisions/directory/history-archives.md) in the volumes.
- **Test:** `TestHistoryOutlastsTheTrash`, which now runs real processes.
- **Cost:** two stored copies of the history. While no upload succeeds, the directories' state grows beyond the setting.
