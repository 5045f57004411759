# After a restore, `recover --since` stored an object again that its user had deleted long before that time.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a job had repeated the delete between the backup and the restore. The object got a new ID, with exit code 0.
- **Cause:** a restore gives its own time to each delete that its backup lacks, and the command read the logs back only as far as merges can move a tombstone.
- **Fix:** if both directories were rebuilt since then, it reads the logs from their start. If one is absent or incomplete, it skips and reports each object whose tombstone may be from the restore.
- **Test:** `TestRecoverySkipsAnEarlierDeleteWhoseTombstoneHasTheTimeOfARestore`.
- **Cost:** the optional status field `rebuilt_unix`; with a leader or node that omits it, the command sees no restore. After a restore, or separate rebuilds of both sites, it transfers up to 90 days of logs, and a gap anywhere in them counts.
