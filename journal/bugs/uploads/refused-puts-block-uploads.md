# One tenant's refused conditional PUTs stopped every upload at a gateway that reported ready

Status: fixed

**Found by** a model that sent 3,500 `If-None-Match: *` a second for existing keys. Other tenants got 503 for up to minutes after the load.

**Cause.** Each refusal leaves an entry in the gateway's ledger, which drained one batch every 3 s. The leader merged a volume's tombstones once for each needle, so a full batch timed out, and was repeated.

**Fix.** The leader reads each volume's tombstones once per batch. A report sends all due batches. A tenant is refused while it has more entries than there is room left. A full ledger fails `/readyz/uploads` and is a warning in `status`.

**Cost.** During a directory outage, a single tenant is refused after 25,000 failed uploads at a gateway instead of 50,000.

**Test.** `TestReportReadsTheTombstonesOfAVolumeOnce`, `TestOneReportDrainsAFullLedger`, `TestOneTenantCannotFillTheLedgerAndAFullOneIsReported`, `TestFullLedgerFailsTheUploadReadiness`.
