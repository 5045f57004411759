# A gateway that joined later made the backup after a rebuild incomplete

Status: fixed

- **Found by** a model testing recovery.
- **Symptom:** a directory was rebuilt, a backup was taken, and a node with a new name was added. The restore refused the names for a gap in that node's log, which ended before the backup.
- **Cause:** each new `data_dir` of a rebuilt site logs a gap until the rebuild. It [recorded the position](substitution-makes-backup-incomplete.md) of its first heartbeat, which followed the backup.
- **Fix:** for a name that the directory does not have, the heartbeat's response gives the first position of its incarnation. A gateway that replaces a registered one records the current position, as before.
- **Test:** `TestGapOfARebuildEndsBeforeTheNextBackupUnlessTheGatewayWasReplaced`.
- **Cost:** a field of a message. A gateway that reuses a removed name and loses its first response records the current position, so a restore may still refuse.
