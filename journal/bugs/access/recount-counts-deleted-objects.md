# A recount counts deleted objects, and says that it is accurate

Status: fixed

- **Found by:** a model testing tenants and access. Objects that were uploaded and deleted within seconds during a recount left 8 to 10 MiB for an empty tenant.
- **Cause:** the recount passed a volume whose last needles were deleted but not reported. Their deletes had changed only the old generation, and the report added them to the new one.
- **Fix:** from cluster version 5, such a delete has a record until its report, and the recount applies the volume's records as it leaves. Waiting for the reports instead [never ended](recount-never-ends-under-tus-uploads.md).
- **Cost:** a delete reads its volume's record, and a report scans for the records that it settles.
- **Test:** `TestRecountSkipsObjectsThatWereDeletedBeforeTheirReport`.
