# After a rollback of the whole cluster a volume ID was issued twice, and old tombstones deleted new objects.

Status: fixed

- **Found by** a model reviewing the irreversible paths.
- **Symptom:** 10 of 10 objects that were uploaded after the rollback answered 404 once a store returned with its current disk. The audit passed.
- **Cause:** With nobody left to reveal the rollback, the directory continued its old counter under the same key. Tombstones name only the volume ID.
- **Fix:** The first allocation of each leader raises the counter to 16 times the seconds since 2026, and then by a random 65,536 to 262,143. The time separates histories that are hours apart. The gap separates the others, with certainty if the lost history had no later leader and fewer than 65,536 further volumes, and otherwise by chance. The random starts of the sweep and of the comparison of tombstones account for the gaps.
- **Test:** `TestHistoriesFromOneSnapshotIssueDistinctVolumeIDs`. `TestThresholdsDriveConversionAndErasure` assumed a first counter of 0, and takes the ID after an allocated one instead.
- **Cost:** One field in the directory's state, under cluster version 3. A key lasts for about 200,000 leaders that allocate.
