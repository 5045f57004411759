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
package store
