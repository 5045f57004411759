# The bytes of a torn append are not erased, and `erasure-status` says `erased`

Status: fixed

**Found by** a model testing the storage core. A node was killed while it appended a clip through the page cache. After a keyed repeat, a delete and `erase_deadline`, 4.5 MB of the clip were still in its file.

**Cause.** Recovery counts a torn record as no needle, and leaves its bytes in the file. No index or report has them, so only a job that replaces the shard for another reason erases them, such as its conversion to a stripe.
No request can read them.

**What was tried.** A mount truncated a write replica whose file ends within the record after the last valid one. That erased the bytes in 4 of 4 runs on real processes.
It was withdrawn, because `TestEveryIntactNeedleOfDamagedFileIsServed` failed: a mount cannot tell a torn append from a damaged acknowledged needle, and removed the rest of one.
It also missed an append that is torn within a hard disk's extent of zeros.

Two designs were not built. Marking the shard as damaged could leave a volume without an undamaged replica after an ordinary power loss. Reporting the bytes as garbage once the length
is exact would be right, but needs a new field in the directory's commands, which earlier builds of cluster version 3 lack.

**Fix.** A mount notes the bytes after a write replica's last record, and `erasure-status` counts them as any later needle. The store truncates them once the directory has confirmed a length with no live needle there.
That needs no new stored field, and no rewrite of the volume. A provisional length suffices, as it does for a conversion, because no length is exact after a power loss of all four stores.

**Tests.** `TestTornAppendIsReportedUntilItIsPurged`, `TestTornTailCountsAsStoredUntilTheDirectoryPermitsItsPurge`, `TestTornTailIsNeededWhileItMayHaveALiveNeedle`.
