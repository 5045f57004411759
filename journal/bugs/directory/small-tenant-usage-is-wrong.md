# A small tenant's usage is wrong by several percent, without a warning

Status: fixed

- **Found by:** a model's [recorded check](../../reviews/tenants-recorded-check.md), with 174 of 183 objects after a link cut during keyed uploads. A gateway's crash just after uploads and their deletes gave 1 of 5.
- **Cause:** after a failed upload or a crash, the directory cannot tell whether an object was counted. That uncertainty was one sum for the site, and was compared with the total of all tenants.
- **Fix:** from cluster version 5 it is also kept for each tenant, whose figures are marked as an estimate above 0.5% of its own usage. `admin tenant recount` makes them exact. No recount starts for one tenant, since a large site would recount for ever.
- **Test:** `TestUsageOfASmallTenantIsCorrectOrMarkedInaccurate`.
