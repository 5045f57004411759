# The collector deleted the parts of an object whose manifest was on stores that a restore had skipped.

Status: fixed

- **Found by** a model reproducing the documented exceptions on real processes.
- **Symptom:** The object stayed unreadable after the stores had returned with intact disks.
- **Cause:** The collector took the directory's volumes for all volumes.
- **Fix:** The restore records each skipped store, until that has reported all its disks or is removed. Before the collector deletes anything, both leaders confirm that they await no such store and no inventory after a rollback, and that a fresh audit finds no unknown volume. It also starts over if a volume was adopted during its search. Otherwise the sweep fails, which raises its alert.
- **Test:** `TestSkippedStoreOfTheOtherSiteBlocksTheCollectorUntilItIsRemoved`, `TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved`.
- **Cost:** An audit in each site for a sweep that finds abandoned parts. A new record, command and call, so [cluster version 3 must have been committed](version-2-backup-forgets-skipped-stores.md).
