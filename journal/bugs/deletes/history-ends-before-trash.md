# The delete history can be shorter than the trash retention.

Status: open

- **Found by:** a model reviewing the journal.
- **Symptom:** by the default sizes, above about 500 deletes a second `recover --since` exits with 1 for a range that is still in the trash. It then searches the gateways' logs.
- **Cause:** `TrimHistory` keeps to `delete_history_size`, whatever the records' age.
- **Fix:** not built. The history could be kept outside the Raft state.
- **Test:** `TestHistoryOutlastsTheTrash`, expected to fail.
- **Cost:** none.
