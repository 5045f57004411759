# A recount never ends while a client makes tus uploads

Status: fixed

- **Found by:** a model testing the fixes of usage. With one tus upload a second, the usage was still an estimate after 132 s and two seals.
- **Cause:** [an earlier fix](recount-counts-deleted-objects.md) kept the recount in a volume while a tombstone lay beyond its settled count. A tus completion deletes its chunks before any report, so the open volume always had one. The guess that a seal would end the wait was wrong: the next volume stops the cursor again.
- **Fix:** the recount no longer waits. From cluster version 5, the delete of an unsettled object has a record until its report, and the recount subtracts those that lie beyond the needles that it has read. Chunks have no record, since no counter has them.
- **Cost:** the key prefix `Z`. A delete from before the commit of version 5 has no record; it matters only if its object is still unreported when a later recount leaves the volume.
- **Test:** `TestRecountEndsWhileUnsettledObjectsAreDeleted`.
