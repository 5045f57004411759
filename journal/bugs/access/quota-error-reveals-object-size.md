# At the quota, a key that can only upload learns the size of an S3 object

Status: fixed

- **Found by:** a model testing the fixes of quotas. A PUT below the stored size got `AccessDenied`, and one above it `QuotaExceeded`.
- **Cause:** the quota counted only the growth of an overwrite, also for a key that cannot overwrite.
- **Fix:** without the scope `delete`, the quota counts the whole size.
- **Cost:** none.
- **Test:** `TestTenants/usage`.
