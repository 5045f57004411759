# The delete history can be shorter than the trash retention.

Status: open

- **Found by:** a model reviewing the journal.
- **Symptom:** by the default sizes, above about 500 deletes a second `recover --since` exits with 1 for a range that is still in the trash. It then searches the gateways' logs.
- **Cause:** `TrimHistory` keeps to `delete_history_size`, whatever the records' age.
- **Fix:** none within a bounded state. The records take at least 23 bytes for each delete, and nothing bounds the deletes of 72 hours. A leader can drop records, refuse deletes, or let the state fill the members' disks, and the last two are outages. Dropping loses no trash: the gateways' logs keep each delete for 90 days, `recover` selects the same objects from them (`TestRecoveryOfTrimmedDeletesReadsTheLogsAndFails`), and its exit code says that it cannot prove them complete.
- **Not built:** a replicated history on the stores' disks.
- **Test:** `TestHistoryOutlastsTheTrash`, expected to fail.
- **Cost:** none.
