# Repeated deletes lower a tenant's usage in a large site

Status: narrowed

- **Found by:** a model reading the code of tenants. It was staged only in process: after 250 new deletes, a repeat of 750 older ones in the same second left 256 of 1,000 live objects counted, with an uncertainty of 21.
- **Cause:** a directory reads the tombstones of 256 volumes a second, and assumes that further deletes are like the checked ones. Those may come from another request or tenant.
- **Fix:** every unchecked delete counts as uncertain for its tenant, whose usage is then marked as an estimate.
- **What remains:** the figure is still too low until a recount, so the tenant can exceed its quota.
- **Tried:** without the limit, that command took 9 to 13 ms. At the [measured](../../decisions/gateway/tenants.md) 60 to 180 µs for each volume, a batch of 1,000 would stop all other commands for up to 0.18 s, and a push of the other site for seconds.
  Counting the unchecked deletes for the site too would start a recount of months after each mass delete.
- **Cost:** a tenant that has deleted 0.5% of its objects unchecked stays marked until the site's next recount.
- **Test:** `TestUncheckedDeletesMarkTheTenantsUsageAsAnEstimate`. `TestRepeatedDeleteAfterOtherDeletesCountsOnce` is expected to fail.
