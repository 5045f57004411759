# A rebuilt directory erased its site's trash in volumes that the other site had emptied.

Status: fixed

- **Found by:** a model testing the fixes.
- **Symptom:** after `admin compact --all --only-site b` and a rebuild of site a's directory, deleted objects were on no disk within 2 minutes, and `recover` failed.
- **Cause:** the import marks a volume as empty if the sender has erased it, and no shard of an empty volume was kept for its trash.
- **Fix:** such a shard is kept unless the volume has its own site's *compaction mark*, which `admin compact` commits before it empties a volume. The mark is a tombstone, so scans and backups carry it. An attempt without a mark had failed: after a compaction in both sites and a restore, an old disk kept the erased bytes for the rest of the retention.
- **Test:** `TestRebuildKeepsTrashUntilItsOwnSiteIsCompacted`, `TestOldFilesOfADroppedVolumeAreErasedAfterARestore`.
- **Cost:** a third kind of tombstone. If an older build emptied the volume, an old disk keeps its trash until the retention ends or `admin compact` runs again. No job moves such a shard, so a drain waits for the same.
