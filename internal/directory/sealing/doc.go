// Package sealing decides when a volume's write replicas are fenced, and what their answers say about its length.
// It performs no I/O.
//
// A needle is acknowledged once two write replicas in each site have synced it. So a read quorum of one site (one of two
// write replicas, or two of three) includes one that has every acknowledged needle, and its fences end the acknowledgements.
// The count of a process that has run since the volume's creation covers all that it has confirmed, unless its VM was rolled
// back with its memory. So a length is exact if the counts within it still include a read quorum without any one of them.
// A restarted process may have an old or damaged file, so its count is only a lower bound.
//
// # Three write replicas
//
// One of three write replicas may lag, so these rules apply:
//
//   - Sealing, the end of an open volume in a listing or scan, the absence of a losing attempt or a missing needle:
//     They need the answers of a read quorum.
//   - An audit or safe-to-restart: Until they are closed and compared with the length, the three count as two, and two
//     as one.
//   - A read or a job: A lagging replica is a miss, so the next holder answers.
//   - After the seal: Two complete ones stay, and the other is removed as surplus.
//
// # Fences and lengths
//
// The leader fences:
//
//   - At once: if the writer's process is replaced or down, the volume is older than max_open_duration, a delete in it
//     is due for erasure, or an admin asks.
//   - After seal_delay: if a write replica in this site is closed, lost, down or draining, and no length has arrived.
//   - seal_delay after the creation: if the first two write replicas in this site share a rack, and another rack has a
//     machine; the delay doubles each time that the writer gets such a volume again.
//
// A length comes from these sources:
//
//   - Exact: processes that have run since the volume was created, on disks without a clone: the least length that
//     covers the counts of a read quorum in each site, or of all write replicas in one; or the writer's if a read
//     quorum of others has no needle that it does not know; of two reports the record keeps the minimum, and it
//     overrides a provisional one.
//   - Provisional: the highest needle seen in any shard; also every length stored under cluster version 1; of two
//     reports the record keeps the maximum, so it rises when a longer shard is reported.
//
// One read quorum alone gives only a provisional length, because a VM may have been rolled back with its memory.
package sealing
