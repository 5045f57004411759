# A restore refused the backup that followed an interrupted substitution

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** the standby's processes restarted just after the switch. In 3 of 7 runs, the restore of the runbook's next backup needed `--accept-incomplete` for a gap that ended at the switch.
- **Cause:** a new `data_dir` [records the directory's position](substitution-makes-backup-incomplete.md) with its gap. An unverified leader sends none, and the gateway recorded the zero position, which no backup includes.
- **Fix:** from cluster version 5 on, the gateway waits for a heartbeat with a position. Its log counts as incomplete until then.
- **Test:** `TestGapOfANewLogWaitsForAHeartbeatWithAMark`.
- **Cost:** none. A gap that an earlier build has recorded keeps its zero position.
