# `erased` ignored a failed attempt from before a rebuild.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** a gateway crashed 1,200 uploads after a failed one, while its directory was lost. After the rebuild, the repeat was `erased` while four nodes had the bytes.
- **Cause:** the leader read only the last 1,024 needles of any volume from an earlier incarnation.
- **Fix:** it reads from the settled count. The limit remains only for a volume that both directories had lost, whose gateway's log has its records.
- **Test:** `TestRebuiltDirectoryRecordsEveryNeedleBeyondTheSettledCount`.
- **Cost:** after a restore, the volumes that were open in the backup are read and recorded from their counts on.
