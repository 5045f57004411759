# A recount counts deleted objects, and says that it is accurate

Status: fixed

- **Found by:** a model testing tenants and access. Objects that were uploaded and deleted within seconds during a recount left 8 to 10 MiB for an empty tenant.
- **Cause:** the recount passed a volume whose last needles were deleted but not reported. Their deletes had changed only the old generation, and the report added them to the new one.
- **Fix:** from cluster version 5, a recount stays at a volume until its reports cover every tombstone.
- **Cost:** under a steady flow of such deletes, a recount can wait until the volume is sealed.
- **Test:** `TestRecountSkipsObjectsThatWereDeletedBeforeTheirReport`.
