# `--quota 0.4` removed the quota

Status: fixed

- **Found by:** a model testing tenants.
- **Cause:** a size was rounded down to whole bytes, and 0 means no limit.
- **Fix:** every flag and setting refuses a size between 0 and 1 byte.
- **Cost:** none.
- **Test:** `TestInvalidTextIsRefusedAndChangesNothing`.
