# A restore undid the deletes of a gateway that had no store and was not in the backup.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** every process was killed just after such a gateway of site b had acknowledged 20 deletes. 65 s after the restore, 14 to 19 of the objects were served.
- **Cause:** the restore knew site b's gateways only from the backup and from `--add-store`.
- **Fix:** [the gateway's own replay](restore-skipped-gateway-loses-links.md) alone left the objects served for one to two seconds. So the restore also reads the deletes and takedowns of each gateway that is in another's volume map, or among its peers in the other site. The replay remains for one that does not answer.
- **Test:** `TestRestoreImportsTheDeletesOfUnlistedGateways`. `TestGatewayThatJoinedAfterTheBackupReplaysItsDeletes` starts its gateway after the restore, so that it depends on the replay.
- **Cost:** a message field. Each 32 unlisted gateways that hang delay a restore by up to 20 s.
