# Repeated deletes lowered a tenant's usage in a large site

Status: fixed

- **Found by:** a model reading the code of tenants. It was staged only in process: after 250 new deletes, a repeat of 750 older ones in the same second left 256 of 1,000 live objects counted, with an uncertainty of 21.
- **Cause:** a directory read the tombstones of 256 volumes a second, and assumed that further deletes were like the checked ones. Those may come from another request or tenant.
- **Fix:** from cluster version 5, every delete is checked. One iterator reads a command's volumes in ascending order, and tests each entry in place, without a union.
- **What failed:** marking the tenant's usage as an estimate left the figure too low. Removing the limit alone more than doubled the time of a delete.
- **Cost:** applying a delete takes 1.3 to 1.8 times as long, so a directory's highest delete rate falls. The figures below are from two runs of 200 commands with 1,000 random deletes each, in process on a busy machine.
  A state that exceeds the cache was not measured, nor was the [scale lab](../../../docs/reference/scaling.md) run again. Above 256 volumes a second, earlier builds of cluster version 5 count differently.

  | volumes | before, µs for each delete | after |
  |---|---|---|
  | 2,000 | 21, 21 | 40, 30 |
  | 200,000 | 22, 20 | 30, 25 |

- **Test:** `TestRepeatedDeleteAfterOtherDeletesCountsOnce`.
