# A drain reported "holds no copies" for the only nodes with a volume's trash.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** site b alone compacted a volume without live objects, and site a's directory was rebuilt. Both holders in site a then drained at once, and after their removal `recover` failed.
- **Cause:** the import marks the volume as empty, so its shards are retired, though [kept for their trash](rebuild-erases-own-trash.md). A drain counted only shards that are not retired.
- **Fix:** the status of an otherwise drained node or disk counts these shards and warns of them, so `drain --wait` waits. Moving them was not tried: the volume may have only a summary, which no job supports.
- **Test:** `TestRebuildKeepsTrashUntilItsOwnSiteIsCompacted`.
- **Cost:** such a drain lasts until `trash_retention` ends or `admin compact` runs. The list of operations and `remove-node` do not count these shards, so only `drain --wait` protects them.
