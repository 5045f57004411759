# A restore of a backup from cluster version 3 undoes the last revocations

Status: fixed

**Found by** a model testing the restore.

**How it showed.** The backup preceded an upgrade. After the restore, gateways accepted a key that had been revoked seconds before the loss, and served a private tenant's objects.

**Cause.** The restore imported the gateways' tenants and keys at the backup's cluster version, whose commands drop them. Gateways reported at most version 3.

**Fix.** A gateway reports the highest committed version that it has seen since its start, and any record of a tenant or key raises the import to version 4. It has no cost.
If every gateway has restarted, an older backup returns the cluster to version 4 until version 5 is committed again.

**Test.** `TestGatewaysRaiseTheClusterVersionOfAnOlderBackup`.
