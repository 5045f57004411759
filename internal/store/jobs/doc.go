// Package jobs builds shards for the directory's repair, compaction and conversion jobs, and purges shards in place.
//
// Every job is the same pipeline. The coordinator plans the targets' indexes, reads each planned needle from
// whichever shard has it intact (package source), lays the records out in windows and encodes parity. Each target
// reserves its space, pulls its record area, reads it back, verifies it and mounts it:
//
//	sources --ReadShard--> coordinator: verify, lay out, encode --PullOutput--> targets: write, read back, mount
//
// No job changes or removes an existing shard. A target that fails, or loses its coordinator, removes its partial
// file; one that finished before the job failed stays until the directory orders its removal. Each disk access
// takes a permit from that disk's scheduler and bypasses the page cache.
//
// # Steps of a job
//
// One store coordinates a job:
//
//  1. It plans the offset of every record from the sources' indexes.
//  2. Each target reserves its space, or the job waits.
//  3. It reads and verifies every needle, lays the records out, and encodes parity. The targets pull their bytes.
//  4. Each target reads all of its file back from the disk, verifies it, and only then syncs, renames and mounts it.
//  5. For a new stripe, it decodes the start and the end of every data fragment from the finished files, using both
//     parities.
//
// The directory gives a job the source replica and the target disks that have the least work from other jobs.
//
// Faults have these results:
//
//   - A source is short, has dropped the needle, or has it corrupt: the next source is used; a corrupt needle is
//     reported to its holder.
//   - A source is silent for source_timeout: it is used again only for a needle that no other source has.
//   - No source has a live needle: the job fails, and a later attempt records it as missing.
//   - A target fails, or makes no progress for stall_timeout: the job fails, and the unfinished files are removed.
//   - The coordinator dies, or is silent for stall_timeout: each target removes its unfinished file.
//   - A target crashes: it removes the unfinished file at its next start.
//   - A request is repeated or late: it is refused: a shard ID is built at most once, by the process that the job
//     names.
//
// # Purging in place
//
// A purge replaces a needle by a blank record of the same length. The directory orders it in two steps:
//
//  1. Each parity holder encodes the needle's range again, from verified records and the blank one. A data fragment
//     serves both from one disk read, if they ask within 2 s.
//  2. Once they have answered, the data fragment or the replicas write the blank record.
//
// Each shard first saves its new blocks in its index file, as an intent that the next mount completes. No intent has
// the purged bytes. Parity knows which needles it has purged, so a decode updates lagging inputs in memory, and any
// four fragments suffice at every step.
//
// Parity from an old or absent disk may be stale: it encodes a needle that its data fragment no longer has. A decode of
// that range fails verification, and uses other fragments. Each shard reports a count and a hash of its purged needles.
// The directory purges a lagging shard again at once, and until then counts stale parity neither in an audit nor for a
// removal. While a data fragment lags or is lost, parity is stale if it is behind the other parity fragment, or was
// absent from a recorded purge. If its purges keep failing, the stripe is rewritten at once. A rebuilt fragment gets a
// blank record for each needle that any fragment has purged.
package jobs
