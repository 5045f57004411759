# A restore from a backup older than the upgrade forgot its skipped stores

Status: fixed

**Found by** a model testing the fixes. `list` and `export` then omitted an acknowledged object, and succeeded.

**Cause.** The restore ran under the backup's cluster version, and version 2 has no record of skipped stores.

**Fix.** A gateway that has a register layout tells the restore that version 3 was committed, and the restore uses that version. A cluster that is still at version 2 must stay there, so it lacks this protection like the others of version 3.

**Test.** `TestBackupFromBeforeTheUpgradeRemembersSkippedStores`.

**Cost.** An optional field in a reply.
