# A restore replayed an accepted loss after the removal of two gateways

Status: fixed

**Found by** a model testing restores.

**How it showed.** After `accept-name-loss`, one gateway of each site was removed, and a backup was taken. Its restore reported no gap, dropped a bucket with 10 acknowledged keys, and served deleted keys.

**Cause.** The [filter](replay-revives-abandoned-history.md) learned of an acceptance only from the name logs, where one gateway of each site has it. The others still had the abandoned rows.

**Fix.** The filter also takes the acceptance's tombstone from the backup. One that arrived during the backup's scan, and that no log has, counts as a loss of unknown versions, so the restore refuses.

**Cost.** A cluster that has ever accepted a loss gets the third pass over the logs at each restore.

**Test.** `TestRestoreOmitsTheWritesOfAnAcceptedLossThatOnlyTheBackupHas`.
