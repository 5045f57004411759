# The audit and `remove-node` took a store that a restore had skipped for empty.

Status: fixed

**Found by** a model reading the operator's tools.

**How it showed.** In a test of the directories, all four holders of a volume newer than the backup were skipped. The audit found nothing, and `remove-node` needed no `--force`.

**Cause.** Both checks covered only the volumes and disks that the directory knew.

**Fix.** If restores have skipped two stores or more, the audit fails until each has reported or been removed, and the removal needs `--force`.
A single skipped store needs it only while neither site can read all of some known volume. The runbook removes dead stores before its audit.

**Tests.** `TestSkippedHoldersOfAnUnknownVolumeFailTheAuditAndNeedForce`.
`TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved` and `TestBackupKeepsCopyLinksAndKnownDisks` skip four stores, so their removals are forced.

**Cost.** Stores that have returned count towards the two, since they may have come with new disks. So `--force` is sometimes needed although nothing is lost.
