# A restore revived S3 keys that were deleted before its backup

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** 60 keys were stored and deleted, a node of each site was removed, and a backup was taken. After its restore, up to 12 of the keys were served again, and the restore reported no gap.

**Cause.** A backup had no tombstones of names, and the replay begins at least 1 hour before it. A PUT in a remaining log won if only the removed gateways had logged its DELETE.

**Fix.** From cluster version 5 on, a backup has the table's tombstones, and a restore imports them before the logs.

**Rejected.** Replaying only the rows above the backup's highest version. Each site issues its own versions, so a write that is in flight at the start of the backup can have a lower one, and would be lost.

**Cost.** A backup grows by the tombstone of each name that was ever deleted: a 16-byte hash and a version. A restored table keeps those tombstones.

**Test.** `TestRestoreKeepsTheDeletesThatOnlyTheBackupHas`.
