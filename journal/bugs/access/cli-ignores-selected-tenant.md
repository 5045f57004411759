# A command ignores the selected tenant, and the object becomes public

Status: fixed

- **Found by:** a model testing the clients. With a cluster file, `sign upload --tenant chat`, and `put` with that tenant's key in `HAYSTORE_TOKEN`, stored objects of `default`.
- **Cause:** `CreateUploadURL` ignored `Tenant`, and the variable was read only beside `--url`.
- **Fix:** the variable replaces a cluster file's token, as `--token` does, and an empty one of either is an error there. `CreateUploadURL` fails if the signed path has another tenant.
- **Test:** `TestSelectedTenantIsAppliedOrRefused`.
