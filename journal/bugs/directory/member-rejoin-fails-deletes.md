# Deletes fail while a wiped member rejoins a very large directory

Status: open

- **Found by:** a model's [benchmark](../../measurements/version-4-runs.md), in one run with 9 million volumes and 50,000 deletes/s. 20% of them were refused or failed; with 3 million volumes none was.
- **Cause:** not found. The snapshot of 8 GiB took 104 s, beside a load that already had a p99 of 3.6 s.
- **Ruled out by a staging:** that a delete waits for the transfer. In `TestSlowSnapshotToAWipedMemberDelaysNoDelete` a snapshot takes 9 s of virtual time and the log overflows meanwhile. No delete fails, and the slowest takes 10 ms.
- **Ruled out by reading:** the Raft loop only opens the iterator. The transfer has its own goroutine and stream, and a buffer of 64 KiB. The log in memory stays within `log_size`, and the rest is archived without a sync.
- **Not ruled out:** contention for the leader's cores, disk and block cache, which virtual time does not show. The queue of deletes holds about 131,000 needles, or 2.6 s of that load, so it was probably almost full before the snapshot. Any loss of throughput then refuses deletes.
- **Test:** none fails, because it has shown only at that size.
