// Package store is the store role: it keeps shards of volumes on a node's disks, appends to the write replicas among
// them, and serves reads under leases.
//
// A disk is a directory:
//
//	cache-keys     the key table of a hard disk's flash cache (package flashcache); its ring is in cache/ on a flash disk
//	identity.json  format version, cluster, site and disk ID, under a checksum; identity-backup.json repeats it
//	lock           locked by the one process that uses the disk
//	probe          overwritten to measure an idle disk
//	tombstones     the tombstones of the disk's volumes (package tombstonefile)
//	volumes/       the shards (package volume)
//
// Everything else is in memory. A restarted store appends to no existing shard, fetches the tombstones that it
// lacks (package lease) and reports its inventory. It never decides that a needle does not exist or that a shard is
// unneeded: only a tombstone says the first, and only a removal order the second.
//
// # disks.json
//
// disks.json in a node's data_dir is {"format_version":1,"disks":{"PATH":{"mount_point":"PATH"}},"checksum":"HEX"}. The
// checksum is the CRC32C of the value of disks. The file keeps a node from formatting an empty mount point. An entry
// with "added":true, and perhaps "flash":true, is a disk from admin add-disk that the settings do not list. If the file
// is lost, such disks are missing until they are added again.
//
// # The tombstone file
//
// Each disk's tombstone file takes this I/O:
//
//   - Deletes: at most one append a second and one sync every 5 s (30 s on a hard disk), whatever their rate; no
//     request waits for either.
//   - Only other disks' volumes change: one unsynced append of 20 bytes every 30 to 60 s, and at a clean stop.
//   - The file is missing, damaged, old or from another disk: the store fetches what it lacks, and replaces a damaged
//     file.
//   - A write fails: the file is rewritten 30 s later.
//
// After a start, the store also fetches each saved volume's whole set once, 16 volumes with each renewal of its lease.
// When a directory has been rebuilt or rolled back, the store fetches each volume's whole set, and deletes again
// whatever that lacks.
package store
