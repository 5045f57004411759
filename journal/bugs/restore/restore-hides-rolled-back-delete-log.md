# A restore did not report a delete log that was rolled back, or a corrupt line in that of a skipped gateway.

Status: fixed

- **Found by:** a model reading the code.
- **Symptom:** an object was deleted while its four holders were down, and both directories were then lost. The gateway returned with an older `data_dir`, or was skipped and had a flipped bit in that line. After the restore every node served the object, and neither the restore nor `status` warned.
- **Cause:** only `recover` compared a log with its checkpoints, and a replay wrote its problem only to the node's own log.
- **Fix:** the restore collects the checkpoints since the backup. It names each gateway whose log lacks such an entry or was not read, and asks for the deletes to be repeated. After a replay that skipped a corrupt line, `status` warns until the node restarts.
- **Limits:** the object is served until the operator repeats the delete, because the cluster has lost every record of it. A checkpoint cannot replace the entries: it has only the last one of a second, and not its outcome. A rollback [without a checkpoint](../deletes/recover-omits-rolled-back-log.md) goes unnoticed.
- **Test:** `TestRestoreNamesAGatewayWhoseDeleteLogWasRolledBack`, `TestSkippedGatewayReportsACorruptLineOfItsReplay`, `TestCheckpointsMatchFailedDeletesOnAnyPage`.
- **Cost:** four optional message fields. Each gateway reads its checkpoints, and its delete log a second time.
- **Later:** the [delete history](../../decisions/directory/delete-history.md) replaced the checkpoints. A restore still names an unread log, but no longer a rolled-back one. [A second gateway](restore-trusts-old-delete-log.md) has its lines.
