// Package names maps buckets and names to object IDs, through the name table (package table).
//
// A read is linearizable in the gateway's site, and sees every write that either site has acknowledged. A write returns
// once both sites have committed it. After one of this package's errors, it has had no effect and never will. After any
// other error its outcome is unknown, so the caller must not delete the objects that it tried to bind.
//
// An object ID is bound to one name only. The table queues the IDs that a write replaces or deletes.
//
// # Witness files
//
// A node's DATA_DIR/name-version has "HSNV0002", the highest row version that it has seen (8), the latest write's
// incarnation, epoch, index and version (8 each), and the checksum (4) of the cluster ID and those bytes. An invalid
// file is ignored, also by older builds, so it is written at every cluster version. name-versions is a log of such
// entries for the other ranges, with the length (2) of the first key and that key instead of the magic.
//
// # Cached buckets
//
// A gateway caches only buckets, each under a lease of 1 s from when it sent the read. So a request with a key reads
// only that key's range.
//
// No answer is wrong after these events:
//
//   - New settings: Their write is acknowledged 1.1 s after both sites have it. If a lease ends during a lookup, the
//     gateway reads the bucket again, and starts over if it has changed.
//   - A deleted or recreated bucket: The key's row has the bucket's ID. A lookup that finds no row also reads the
//     range's fence, which precedes the deletion. Either reveals an outdated entry.
//   - A new bucket: Absence is not cached.
//   - The bucket's range is unavailable: Lookups get 503 once the lease has ended.
package names
