# After a restore, `erasure-status` said `erased` while an unacknowledged duplicate was live.

Status: fixed

- **Found by:** a model that paused and killed nodes between a backup and its restore: 5 of 351 objects in one of two runs. A single staged crash repeats it.
- **Cause:** only the directories had the records of unacknowledged uploads. A volume that the backup lacked was adopted as if all its uploads were settled.
  The manual excepted a crash since the backup, but one duplicate came from a gateway that had kept running.
- **Fix:** a gateway adds the needles of each report to its log of copies, which a restore reads. The leader records the last 1,024 needles of each adopted volume, as it does for a dead writer's.
- **Rejected:** recording every needle since the backup, which is 180 million after an hour at the peak.
- **Cost:** calculated, 2 million header reads and records for a backup of one hour. Erasures are `pending` meanwhile, and later for the same content as one of those needles, until `confirm-in-use`.
- **Tests:** `TestRestoreFindsAnUnacknowledgedNeedleInTheGatewaysLog`, `TestNeedlesOfAnAdoptedVolumeCountAsUnacknowledged`.
