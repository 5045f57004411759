# A restore silently loses the S3 writes that only removed gateways had logged

Status: open

**Found by** a model testing the replay of the name logs.

**How it showed.** After a backup, a node joined each site, 120 keys were written, and both nodes were drained and removed. A restore of that backup lost 8 keys, exited with 0 and reported no gap.

**Cause.** Each site logs a write on any one of its gateways, and neither a drain nor `remove-node` hands that log over. A restore knows only the gateways of the backup and of the current maps,
so it never hears of one that joined and left in between. By reading, lost deletes revive keys in the same way.

**Fix.** None yet. `remove-node` could record a gap in the remaining gateways' logs, so that a restore of an earlier backup refuses. A backup after each removal avoids the loss.

**Test.** `TestRestoreKeepsOrReportsTheWritesThatRemovedGatewaysLogged` is expected to fail.
