# The purge reserve shrank for good on a disk that stayed full

Status: fixed

- **Found by:** a model testing the [reserve for purges](purge-fails-on-full-file-system.md).
- **Symptom:** the file `purge-reserve` was smaller after each purge, so a later purge could lack space.
- **Cause:** a purge releases the file, and another writer can take some of its blocks. The file grew again only outside the store's reserve for compaction, which a full disk never leaves.
- **Fix:** an existing file may grow within that reserve. A purge truncates it, so it also exists after a crash.
- **What failed:** a flag in memory that a purge had needed the file. A restart forgot it.
- **Wrong guess:** the first test passed without the fix, because its disk was too small to have a reserve and its usage was never refreshed.
- **Test:** `TestPurgeReserveRegainsItsSizeOnAFullDisk`.
- **Cost:** up to 32 MiB of the reserve for compaction.
