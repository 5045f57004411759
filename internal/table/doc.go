// Package table runs one process's replicas of the name table. docs/design/names.md and ranges.md explain the design.
//
// A range of keys belongs to a pair of Raft groups, one in each site. The leader in a name's home site orders its
// writes (writes.go) and pushes them to the peer group (sender.go, receiver.go). Any member reads (reads.go), once
// its group has verified that it lacks no acknowledged write (verification.go, loss.go).
//
// The table starts as one range in the directory members' processes, whose membership and leader it follows
// (embedded.go). From the first table server or split on, each process follows the directory's orders (orders.go).
//
// # The embedded pair
//
// While the table runs in the directory members:
//
//   - A new directory starts: The directory records the founders, and then the group's ID. From then on an empty disk
//     only joins.
//   - A directory member is added or removed: Its leader makes the same change.
//   - The directory has a new leader: Its leader hands over to the same process.
//   - haystore directory recover: It recovers in the same way.
//   - A member's copy is corrupt, or on an abandoned history: The member renames it to table.discarded and rejoins. The
//     directory keeps running.
//   - A copy does not open, or the leader's reads keep failing: the same, if the other members form a quorum.
//   - A sync fails, or Pebble or Raft reports a fatal error: The member opens its copy again, and the old instance
//     keeps its memory. After the third time it stays stopped until the process restarts.
//
// # Writes
//
// A gateway outside the home site gets the answer from its own leader, with the push, once that site has logged it and
// all earlier ones.
//
// A group keeps its last million receipts, and refuses a write ID that is older than those or than its last merge. A
// gateway keeps the IDs of writes with an unknown outcome in a file.
//
// A delete leaves a tombstone of about 40 bytes under a hash of the name, until that is trimmed. The IDs that a write
// replaces go into the garbage queue in the same commit. If their content has the size and checksum of the new one, as
// after a client's repeat, the leader first commits links to them in its directory, under the name's lock. The parts
// that an abort or a completion leaves unused are recorded in the same way, in the groups of their checksums, and in
// the upload group of their key. A tombstone then marks the key. While it has that mark or an open upload, the leader
// links its object to the upload group, so the object's erasure waits for those parts and uploads. A completion also
// links its first part to the size and checksum of all parts, which a failed PUT of that content has. The gateway gets
// those with the receipt, and logs them once both sites have them.
//
// The other operations:
//
//   - Multipart upload: The upload and each part are rows in the name's range. Completion is one write, which checks
//     each part's ID and queues the unused parts. Before it, the gateway checks that no part is deleted and that each
//     site has them.
//   - Update of tags, an ACL or metadata: The gateway reads the row, and writes all of it back with the same IDs, on
//     the condition of its version. It starts over after a conflict. Nothing is queued or linked, and a full table
//     refuses only a row that grows.
//   - Batch of deletes or aborts: One write and one receipt for each range and home site, with a result for each name.
//     The leader leaves what exceeds 8,192 rows and IDs to a further write.
//   - Deletion of a bucket: The gateway fences the bucket in every group, checks that it is empty, deletes its row and
//     aborts 1,000 of its uploads. A row of the garbage queue aborts the rest. Rows that listings omit are deleted
//     first. A write that meets the fence changes the bucket's row, so the deletion starts over.
//
// # Reads
//
// The leader answers under its lease, and any other member after a read barrier. A gateway sends lookups to the leader,
// hedges to a follower after about 10 ms, and also asks the other site after 500 ms. Lookups that arrive during a call
// share the next one, within 1 ms. The member leaves those that would have to wait to calls of their own. A refusal for
// overload is repeated only within the hedges' budget. Once three hedges in a row have answered first, its lookups go
// to that follower, except for one every 250 ms. A read ends after 5 s, or after 2 s if its own group has to merge or
// has lost names. A listing scans the ranges in turn. It omits the rows that have an object which is taken down. Each
// group derives an index of buckets by tenant from its rows, so ListBuckets reads no other tenant's. A lookup of a
// multipart object reports such a part. An empty object has no ID, so its takedown is a directory record under a hash
// of its row, which its lookups and listings read. Reads and conditional writes take a key with deleted content as
// absent.
//
// # Marks
//
// Each group stores the mark at which its peer had all rows that have left the outbox. A new leader checks that mark
// before its peer accepts its pushes, and writes only after that. A group covers the marks of its own history, and the
// last mark of each epoch whose writes have reached it by pushes or a merge. So an old snapshot of the peer does not
// make a current group merge.
//
// A merging group sends none of its outbox. If the peer is current, the rows that it lacks were never acknowledged, and
// the group writes the peer's state over them.
//
// The nodes get the table's mark with each heartbeat, so a witness covers all but the last second. A group of a
// replaced directory is refused.
//
// # Trimming
//
// Each push says up to which version the peer has confirmed the sender's writes. A group removes the tombstones up to
// the lower of both groups' values from table.trim_interval earlier, and records that as its trimmed version. It trims
// nothing during a cut, a merge, a loss or a backup. A row up to that version which the group lacks was deleted:
//
//   - A repeated push: It is ignored.
//   - A group on old disks: It deletes the row when a page of the merge lacks it. The merge starts over if the version
//     changes.
//   - A name log: A backup has the version, and its restore omits the logged rows up to it. Older backups have their
//     own tombstones.
//
// These stay for good: the tombstones of cancellations, of upload groups, of deletes in a bucket with a source, and
// from before cluster version 6. If both sites lose writes, and then trim after an accepted or unnoticed loss,
// returning disks no longer bring those writes back.
//
// # Loss in both sites
//
// The highest row version never decreases while either group is current. A group that is below its required version
// answers 503 and collects no garbage. Each push carries that version to the peer.
//
// The required version has these sources:
//
//   - Each node remembers the highest version that both groups have reached, from its heartbeats and its own writes. A
//     gateway saves it before it acknowledges a write, or answers 503. It presents it with each heartbeat, read and
//     write. That reveals old disks or a new bootstrap in both sites.
//   - Each node also remembers the mark of the latest acknowledged write. A group that does not cover it requires a
//     version above all rows. That reveals the same, after later writes.
//   - A merge from a peer that is new or rolled back too requires one more than the highest version, unless there has
//     never been a row, or one group was already below its required version. That reveals a restore, and rollbacks that
//     marks reveal in both sites.
//
// A restarted group that its peer has not verified pushes only after it has waited 5 s for its nodes, and its directory
// is verified. So two groups with old disks do not verify each other before most nodes of one site have reported.
//
// # Name log
//
// Each group sends the rows of a push to one gateway of its site, once both groups have committed them. The push is
// confirmed only if at least one gateway has synced them, so acknowledgements and the garbage queue wait for the log. A
// site whose gateways do not answer delays a write by 0.5 s. If no gateway of either site can log, writes answer 503. A
// pushed response precedes the sender's entry, so a group also logs its unconfirmed outbox, flagged, 2 s after the link
// fails. Only a restore with incomplete logs replays those rows, unless a confirmed write of that group follows them.
//
// A restore imports the backup's rows and the logs of the gateways that the backup or the current maps list. The higher
// version wins, so no condition is evaluated again, and the objects of deleted buckets are omitted. The replay begins
// before the backup, which therefore has the tombstones too. It omits the versions that accept-name-loss gave up.
// remove-node logs each gateway that it removes on another one, which reveals the missing log to a restore of an
// earlier backup.
//
// # Garbage
//
// A row of the garbage queue is due once both sites have had it for table.garbage_delay (1 hour), counted under one
// leader. The home leader then hands it to a gateway, at up to 5,000 IDs a second. The gateway deletes the objects
// through the normal path, under the token name name-table, and the leader removes the row, unless one of its IDs has
// failed. That leaves no tombstone in the table and no record in the delete history. During a cut the queue waits.
// Usage omits the queued objects. The directory's leader keeps their sums for each 1,000 rows, and reads only both ends
// of a queue and 8,000 further rows for an update. A row of the queue names its key, and an ID that the key still has
// is not deleted: after a rollback, an update can keep an ID that an abandoned write has queued. A restored row stays
// while its key has a discarded object, because the backup then had an abandoned write.
//
// # Objects of a dead gateway
//
// An object's needle names its key, its part's row, and the home group's continuity ID, which the gateway has from its
// last write there. A group draws that ID whenever it is verified after a recovery or a merge. Elections and splits
// keep it. The directory records a dead gateway's unreported needles, and has another gateway send each to its home
// leader, at up to 256 a second. Under the key's lock:
//
//   - The needle in the key's row, the part's row or a later version: It stays.
//   - Another continuity ID, so a lost write may have bound it: It stays. The gateway logs a warning, and
//     erasure-status of equal content names it.
//   - Neither: One write queues it as garbage, and leaves a permanent tombstone that refuses its binding. A gateway
//     that was only paused then answers 503.
//
// A manifest is discarded without its parts, which another attempt may share. The part collector deletes those, and its
// usage stays until a recount.
package table
