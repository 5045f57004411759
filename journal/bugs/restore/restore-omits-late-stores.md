# The volumes of stores that registered only after a restore stayed unknown.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** 20 of 20 objects were neither listed nor copied to the rebuilt site, and the audit passed.
- **Cause:** A backup from one site's disk lists no store of the other, and the restore reads only the stores that have registered by then.
- **Fix:** Their volumes are [adopted](skip-store-skips-both-sites.md) from their first inventories, and the restore prints how many stores it has read. Unless `--skip-store` names such a store, the collector does not wait for it.
- **Test:** `TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved`, whose restore reads no store.
- **Cost:** None.
