// Package scheduler is the leader's control loop. It asks the sealing and planner packages about the volumes that
// may need work, and carries out their decisions.
//
// A volume is examined when its record, its tombstones, one of its disks or its writer changes, when a timer from
// its last decision expires, and by a slow sweep. Only volumes with work ahead have an entry in memory.
//
// # Missing needles
//
// A job fails if no source supplies a live needle. If every holder answered, or a repair has failed three times, the
// next attempt reads all needles first and builds from those that verify. The others are missing, and answer 503. The
// new shards record that, so a rebuilt directory learns it from the inventories.
//
// The leader has a store look for missing needles in both sites, at least every 30 s while they raise an alarm and
// hourly otherwise. Once one is found, the volume is rewritten as replicas. A volume with an alarm is not converted or
// rebalanced.
//
// A missing needle fails the audit and fires HaystoreNeedlesMissing. There is no alarm for a needle that seems never to
// have been acknowledged, which takes all of these:
//
//   - the length is provisional, and the needle lay beyond every write replica that answered the job, and those include
//     a read quorum;
//   - a job of the other site missed it too;
//   - no shard in either site's record may hold it.
//
// admin accept-loss needs no answer from the other site if the length is exact and all those needles are beyond both
// the minimum length and the counts of a read quorum that has run since the volume's creation.
//
// # Removal
//
// removal_delay after a surplus shard is retired, the leader does this:
//
//  1. It inspects the surplus shard. The store fences it, lists the needles that it may hold, and issues a permit that
//     lasts 5 s.
//  2. It inspects the shards that stay. Each live needle of step 1, and the trash that it holds, must be in both
//     replicas, or in a stripe with six undamaged fragments. A partial stripe suffices for the fragments of an earlier
//     stripe that has no more than it.
//  3. If it relies on a shard that no job has just read back, it has that shard verified and starts again.
//  4. It sends the permit. The store removes the file, and the record forgets it.
//
// A shard may hold:
//
//   - The needles in its index: unless one is known to be bad, or is missing and fails a read now.
//   - The needles of any part that cannot be read: unless their loss is accepted.
//   - As a fragment, the rest of its stripe: unless the stripe was built without them; or their loss is accepted, and
//     they are unacknowledged or the record has fewer than four other fragments, absent and damaged ones included.
//
// Every inspection cancels the shard's earlier permit. A delayed request, or a second leader, therefore cannot remove a
// shard on which another removal relies. The directory keeps nothing about a removed shard: if an old disk brings it
// back, it is adopted and removed again. A shard on a stopped node stays in the record until the node returns or is
// removed.
//
// # Jobs
//
// The directory knows no needle's size. So once a volume has enough tombstones that it might have reached
// compact_garbage_share, the leader has the stores add up the deleted bytes. A compaction starts at most 1% of the
// volume late.
//
// A job commits its targets, runs on the first of them, and then commits its shards and retires the replaced ones in
// one step, provided that no target has restarted. Otherwise its targets are retired and it is retried with backoff.
// Repairs have their own jobs_per_node slots, and cancel any other job on their volume. Any other job waits for a slot
// in the right rack. A change of leader aborts all jobs.
//
// The leader examines a volume when its record, its tombstones, one of its disks or its writer changes, and when a
// timer expires. A new leader starts from an index of the volumes that are unsealed, short of shards, have two on one
// machine or have a job. Until the disks have reported to it, for 3 s at most, it starts only repairs of volumes
// without redundancy. A sweep, begun hourly and when a rack returns, covers the rest at 500 volumes a second, or faster
// so that it takes at most eight hours. A conversion or compaction may start that much later.
package scheduler
