// Package deletion batches a gateway's tombstones into few directory calls.
//
// # Files
//
// DATA_DIR/gateway/orphans lists the needles that got no ID and have no tombstone yet, such as those of failed uploads.
// The next process deletes them. Invalid records are skipped. New records are synced.
//
//	record: volume ID (8) | sequence number (4) | checksum of "haystore orphans 1 ", the cluster ID and those 12 bytes (4)
//
// DATA_DIR/gateway/links is removed once the copy links that a build of cluster version 3 had queued there are
// committed: a CBOR array, and a checksum like a record's (4).
package deletion
