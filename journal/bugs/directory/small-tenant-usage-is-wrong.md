# A small tenant's usage is wrong by several percent, without a warning

Status: open

- **Found by:** a model's [recorded check](../../reviews/tenants-recorded-check.md), with 174 of 183 objects. Beside a tenant with 6,000 objects, one link cut of 5 s during keyed and signed uploads gave 42 and 43 of 45 (2 of 2 runs). Without the cut it was exact.
- **Cause:** a writer reports only the objects that it has acknowledged itself. If its upload fails and a repeat returns that ID, nobody counts the object, but its delete is subtracted.
  Conversely, a crashed writer's duplicate is counted from its header, and its discard is not subtracted. Both add to `UsageStatus.Uncertainty`, which is one sum for the site, and is compared with the total of all tenants.
- **Effect:** the usage and the quota of a tenant can be wrong by up to 0.5% of the *cluster's* usage until a recount. `admin tenant recount` starts one.
- **Possible fix, not built:** record whether each unacknowledged needle is counted, and correct the counter when its register decides. Comparing the sum with the smallest tenant would keep a large site recounting for ever.
- **Test:** `TestUsageOfASmallTenantIsCorrectOrMarkedInaccurate`.
