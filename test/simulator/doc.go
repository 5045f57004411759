// Command simulator runs both sites in one process on virtual time, under faults that a seed determines.
// docs/develop/simulator.md describes it.
//
// It first builds itself with the runtime of package virtual, and then starts that binary once for each seed.
//
// # Checks
//
// Each check runs at its occasion, or with its kind of fault:
//
//   - Each request: P1 to P4, by the checker of internal/lab/history.
//   - A signed URL or an idempotency key is used: It yields one ID, also concurrently and after crashes, unless two of
//     its holders lose their logs. A URL works until its expiry and no longer, max-age and s-maxage included.
//   - An upload token is used: All retries get one ID, and every accepted object stays. A retry adopts an ignored first
//     attempt, unless a fault was active within 20 s; erasure-status must then name it.
//   - A request breaks its permission: An altered URL, an excess size, another media type, a missing token or a missing
//     scope gets its documented status.
//   - The status says safe: Every live object has full redundancy on the running machines of both sites, apart from
//     silent damage.
//   - A store removes a shard: Each live object in it has full redundancy in the site without it, or is in a later
//     partial stripe with as many fragments.
//   - 20 s after a fault last acted: A read succeeds if a shard is reachable, and an upload and its delete if each site
//     has two working stores and its directory. A partial partition counts as the failure of its pair or leader.
//   - recover, erasure-status: The bytes are still on a disk within trash_retention, and on none once they count as
//     erased.
//   - expiry-clock-step: An expiring object counts as live until its true expiry.
//   - names: Each name's writes are linearizable with each site's reads, by internal/lab/namehistory. In the end both
//     sites agree, and each acknowledged ID has a name or is in the garbage queue, once. No lookup has a bucket from
//     before its acknowledged change or deletion, and no listing a name after its takedown.
//   - s3-puts: The same linearizability. Each key stays readable, and no PUT succeeds with one store of a site.
//   - substitute-site: Every gateway takes uploads within 60 s. The old site counts for no upload that starts after the
//     substitute has counted for one, and serves no deleted object.
//   - takedown: recover refuses the object. After 60 s nobody serves it, also if the other site was dark throughout.
//   - Always: No process panics, and the members' states agree.
//   - Within 20 minutes of the last fault: Full redundancy, no surplus or partial file, no job, no deleted or expired
//     object's bytes in any file. The delete logs have each acknowledged delete, and no usable ID. Both sites serve
//     every object, and every gateway takes uploads and deletes.
//
// After the last fault, operator.go does what the runbooks ask. It starts a scrub, repeats unanswered deletes, removes
// the records of discarded clones and disks, and restarts nodes that were removed or have refused a disk. It runs
// accept-loss only for volumes that faults have damaged or left without a shard, and forces a removal only for an
// unconfirmed volume, both only once every live object has full redundancy. It deletes the duplicate of a concurrent
// repeat if a fault in its site overlapped the settlement, and erasure-status names it.
package main
