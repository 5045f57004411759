# After a restore with skipped stores, every gateway of a nearly empty cluster withdrew

Status: fixed

- **Found by** a model testing the storage core.
- **Symptom:** all six gateways answered 503 at `/readyz` and `/readyz/uploads`, while uploads to them got 201. [The isolation check](../gateway/upload-readiness-ignores-own-site.md) had extended this to uploads.
- **Cause:** the restored directory never mentions a skipped node, so the gateways keep its healthy record. With no other holder in the sample, its silence counted as the gateway's isolation.
- **Fix:** from the second unanswered round on, a gateway also probes four random stores. Any answer disproves isolation.
- **Test:** `TestDeadHoldersWithHealthyRecordsAreNoIsolation`.
- **Cost:** an isolated gateway's rounds take up to 0.5 s longer. The first unanswered round still withdraws a gateway from reads for a few seconds.
