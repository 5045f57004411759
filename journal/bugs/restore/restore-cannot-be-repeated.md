# After both new directories had started too early, every restore failed.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** One upload between the slip and the repeat made each restore end with "lacks its key". No backup had both the old and the new keys.
- **Cause:** The two empty directories went into service under new keys, and the restore refused any volume whose key the backup lacks. The key from a repaired rollback had the same effect.
- **Fix:** The restore also takes the keys that the gateways have saved, so the object from in between survives too. If no gateway has a key, `--skip-keyless-volumes` gives up its volumes.
- **Test:** `TestRestoreKeepsWhatOnlyTheGatewaysKnow`, `TestRestoreRefusesAnIncompleteListing`.
- **Cost:** One new call. A gateway without disks that is down needs `--skip-store` too.
