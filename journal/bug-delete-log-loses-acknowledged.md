# `recover --since` exited with 0 without deletes that a gateway had acknowledged.

Status: narrowed

- **Found by:** a model testing the operator's tools.
- **Symptom:** after a SIGKILL one or two deletes were missing from the selection, and with a full `data_dir` half of them.
- **Cause:** the entries were only queued in memory, and those of a failed write were dropped.
- **Fix:** a delete is answered after the sync of its entry, which concurrent deletes share. While the disk fails or hangs, no delete waits: up to 4 MiB of entries are kept for a later write, a line records the time range of any others, and `recover --since` exits with 1. A gateway that also stops before its disk works again still loses entries unnoticed. Refusing deletes meanwhile would close that, but let one full disk stop them.
- **Test:** `TestRecordedDeleteSurvivesAPowerLoss`, and `TestLogReportsUnwrittenAndDroppedEntries`, which has the remaining case as an expected failure.
- **Cost:** one sync in the latency of a delete; the field `dropped_since` in the log.
