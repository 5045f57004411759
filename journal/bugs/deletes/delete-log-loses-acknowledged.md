# `recover --since` exited with 0 without deletes that a gateway had acknowledged.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** after a SIGKILL one or two deletes were missing from the selection, and with a full `data_dir` half of them.
- **Cause:** the entries were only queued in memory, and those of a failed write were dropped.
- **Fix:** a delete is answered after the sync of its entry, which concurrent deletes share. While the disk fails or hangs, another gateway writes the entry to its log, and if none does within 5 s the delete gets 503. Up to 4 MiB of entries are also kept for a later write, a line records the time range of any others, and `recover --since` exits with 1 meanwhile.
- **Test:** `TestRecordedDeleteSurvivesAPowerLoss`, `TestLogReportsUnwrittenAndDroppedEntries`, `TestRecoverySelectsADeleteThatItsGatewayCouldNotLog`.
- **Cost:** one sync in the latency of a delete; the field `dropped_since` in the log; the call `AppendLogLines`; that 503, although the object is deleted.
