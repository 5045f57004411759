# A full site of six machines that loses one never recovers, whatever is deleted

Status: fixed

- **Found by:** a model testing fleet management. After five sixths of the objects were deleted, 53 of 54 volumes stayed degraded, and the disks held 65 of 65 MiB.
- **Cause:** below six machines a degraded stripe is repaired as two replicas. With five fragments that job leaves the space of uploads alone, and it had no fallback. The fix of [degraded-stripes-never-compacted](degraded-stripes-never-compacted.md) omitted this branch.
- **Fix:** if a compaction is due and two replicas are smaller than the kept fragments, the job falls back to replicas in the holders' reserves. The same scenario now ends with no degraded volume and 17 MiB on the disks.
- **Cost:** none for a repair that has space. With five fragments and at most 37.5% of garbage, the replicas would free nothing, so the repair still waits for space.
- **Wrong guess:** the first test started six machines, which formed no stripe. It now starts seven and drains one.
- **Test:** `TestDeletesLetADegradedStripeBeRepairedInAFullSiteOfSixMachines`.
