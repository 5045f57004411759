# A restore loses every S3 write since the backup

Status: fixed

**Found by** a model reviewing the journal.

**How it showed.** After a restore and `accept-name-loss`, a key that was created since the backup answered 404. One that was overwritten or deleted had its old
object again, or answered 503 once that was collected. The bytes of the lost keys stayed, and could be neither listed nor read.

**Cause.** Names existed only in the table. A needle proves no commit, because refused PUTs have needles too.

**Fix.** The two groups of the table send each push's rows to a gateway's [name log](../../../docs/design/names.md#name-log), and a push is confirmed only once one has synced them.
A restore merges the logs with the backup by version, and refuses a gap that it detects without `--accept-incomplete`. `admin list --s3-objects` and the admin token reach objects without a name.

**Rejected.** The first design had the writing gateway log its own response. A gateway that is killed after the commit then leaves an unlogged overwrite,
whose garbage row destroys the object that the restore brings back. A repeated write would also have needed its rows in the receipt.
Logging during the push saves a sync's latency, but would log writes that a merge reverts.

**Cost.** Two calls within a site and two syncs, in sequence, for each push, and about 350 bytes on each of two gateways for a small PUT.
Sequential 4 KiB PUTs on one busy machine had medians of 65 and 69 ms before, and 63 and 70 ms after, so the added latency is below that noise. Slow disks pay both syncs.
A restore reads the logs twice, one gateway at a time. Deleted names stay in the logs for 8 days.

**Limits.** The logs begin with cluster version 5. A gateway's `data_dir` that is an old copy shows no gap, so `accept-name-loss` stays a step of every restore, and buckets still become private.
That command replays nothing: after a rollback of both sites, a restore does. A write that only one site could log has one copy.
The first replay [missed the logs of removed gateways](replay-misses-removed-gateways.md), and [included writes that were given up](replay-revives-abandoned-history.md).

**Tests.** `TestRestoreKeepsTheWritesOfNamesSinceTheBackup`, `TestRestoreKeepsANameThatOnlyTheBackupHas`, `TestWriteOfANameFailsUntilAGatewayLogsIt`, `TestRestoreRefusesIncompleteNameLogsWithoutTheFlag`,
`TestNameLogIsPagedAndPrunedByAgeAndSize`, `TestAdminTokenListsReadsAndTakesDownAnS3ObjectByItsID`.
On real processes, two runs of over 4,000 S3 writes and deletes, with two gateways killed and both directories destroyed under load, left no wrong key among 2,494. One run also lost a gateway for good.
