# A restore silently lost the S3 writes that only removed gateways had logged

Status: fixed

**Found by** a model testing the replay of the name logs.

**How it showed.** After a backup, a node joined each site, 120 keys were written, and both nodes were drained and removed. A restore of that backup lost 8 keys, exited with 0 and reported no gap.

**Cause.** Each site logs a write on any one of its gateways, and `remove-node` gives up that log. A restore knew only the gateways of the backup and of the current maps,
so it never heard of one that joined and left in between. The same held for the logs of deletes and takedowns.

**Fix.** The directory writes each removal of a gateway to another gateway's removal log, with its own incarnation and version. A backup records those of both directories.
A restore treats a later removal like a gateway that it cannot read: it refuses without `--accept-incomplete` if the cluster has names, and warns about the deletes.
The entry cannot vanish unnoticed, because its holder is read, reported as unread, or logged as removed in turn. `remove-node` asks for a new backup.

**Rejected.** Handing the logs over would keep the writes, but the node is stopped or dead when it is removed. A gap line with a time would also condemn a backup taken right after the removal, since a restore allows for 1 hour of clock skew.
Comparing names fails when a new node reuses one.

**Cost.** A call, a log and two fields. `remove-node` answers 503, after the removal, if no gateway of either site can log it. Until the next backup, a restore needs the flag, and loses the writes that only removed gateways had logged.
A backup that lacks the other site's position, as one from a disk does, also counts that site's removals of the preceding hour.

**Tests.** `TestRestoreKeepsOrReportsTheWritesThatRemovedGatewaysLogged`, `TestRemovalOfAGatewayFailsUntilAGatewayOfEitherSiteLogsIt`, `TestBackupFollowsOnlyTheRemovalsThatItsDirectoriesHadCommitted`.
