# `erase --wait` could not purge the abandoned parts of a failed first attempt.

Status: fixed

- **Found by:** a model testing the fixes to erasure, before their release.
- **Symptom:** the row stayed `pending` until `trash_retention` had passed, and named no ID.
- **Cause:** the collector's tombstones had no discard marks, so `erase` took the parts for trash.
- **Fix:** the collector marks them. Marking all that it deletes would be wrong: it also deletes the parts of a deleted manifest that the gateway could not read, and `recover` needs those. So it first reads the manifests in the writer's trash. The parts of one that no holder can read then still get the mark.
- **Test:** `TestPassDiscardsOnlyThePartsThatNoRecoveryNeeds`.
- **Cost:** a pass that deletes parts also scans that writer's trash.
