# A rack's restart moves the whole flash tier to hard disks

Status: fixed

- **Found by:** a model testing fleet management. One of four racks stopped for 25 s while the flash disks were 2% over their threshold, and they kept none of their 122 MiB.
- **Cause:** a shard that could not move covered none of the excess, so the next one was chosen too, until all were. No choice was ever revoked.
- **Fix:** the demoter skips volumes that cannot move, and each pass drops the choices beyond the excess. A rack violation alone no longer blocks a volume.
- **Test:** `TestShortAbsenceOfAHolderDemotesOnlyTheExcess`.
