# `recover --deleted-by` recovers another tenant's deletes

Status: fixed

- **Found by:** a model testing tenants and access. Two tenants had a key named `backend`, and the command stored the deleted objects of both again.
- **Cause:** key names are not unique, and the search compared only the name.
- **Fix:** `--tenant` selects one, and without it the command refuses a name whose deletes span tenants.
- **Test:** `TestRecoveryByTokenNameNeedsATenantIfSeveralUseThatName`.
