# Without a spool, a paused download kept the segments that it had verified in advance

Status: fixed

- **Found by:** a model testing the [verification of S3 downloads before their header](download-breaks-off-from-6-mib.md), which widened the bug from native downloads.
- **Symptom:** with a hung spool and 1 GiB of memory, 15 paused downloads of 16 MB blocked all further reads of clips. Without the advance reads it took 23.
- **Cause:** those segments take spare memory, and returned it only by moving to the spool.
- **Fix:** if the memory is contended and a segment cannot move, the download releases them all.
- **Test:** `TestPausedDownloadReturnsItsPreloadedSegmentsWithoutASpool`.
- **Cost:** such a download reads up to three segments again.
