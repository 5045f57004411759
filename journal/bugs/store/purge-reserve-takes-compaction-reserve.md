# The purge reserve took the space for compaction on a disk that had just filled

Status: fixed

- **Found by:** the regression script of compaction in a full site, which failed once on a busy machine. It then failed in 13 of 104 runs, on `7d5e6d88` and `5d5f9790` alike.
- **Symptom:** `admin compact --all --wait` exited with 1, because "too few healthy machines have room".
- **Cause:** the store allocated `purge-reserve` by an estimate of free space that was up to 5 s old. The file took 1 MiB of a reserve of 2 MiB, so no volume of just over 1 MiB fit. With the default sizes on large disks, the file is too small to matter.
- **Fix:** the store reads the file system's usage before the file grows. The script then passed in all of 60 runs.
- **Wrong guess:** that it was a regression of [the growth within the reserve](purge-reserve-shrinks.md).
- **Cost:** one more `statfs` every 5 s while the file cannot grow.
- **Test:** `TestPurgeReserveLeavesTheReserveOfADiskThatHasJustFilled`.
