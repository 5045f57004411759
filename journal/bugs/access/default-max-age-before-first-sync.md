# A gateway ignores the default tenant's `--max-age` before its first sync

Status: fixed

- **Found by:** a model testing tenants and access, from the code. A new gateway sent `gateway.max_age` although the tenant had a shorter lifetime.
- **Cause:** the default tenant needs no lease, so an unknown setting counted as unset.
- **Fix:** such a read requests the first sync and waits for it. If that fails, the response has `max-age=0`.
- **Cost:** the first reads wait up to 1.5 s, and [later ones do not](reads-wait-for-first-sync.md).
- **Test:** `TestFirstReadHasTheMaxAgeOfTheDefaultTenant`, `TestDefaultTenantsSettingsAreUnknownBeforeTheFirstSync`.
