# `admin key list` showed no keys for a misspelled tenant, and exited with 0

Status: fixed

- **Found by:** a model testing tenants.
- **Cause:** the name only filtered the keys.
- **Fix:** if no key matches, the command checks that the tenant exists.
- **Cost:** one more request in that case.
- **Test:** `TestKeyListRefusesAnUnknownTenant`.
