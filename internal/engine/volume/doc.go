// Package volume keeps the shards of volumes on one disk: it appends, reads, recovers, builds and verifies them.
// It makes no network calls and knows nothing of tombstones or leases.
//
// A shard is two files, named VOLUME-Shard by its IDs:
//
//	.vol  superblock (padded to 4096) | record area | for a parity fragment: block checksums | the data fragments' indexes
//	.idx  a copy of the superblock, the list of bad needles, and the index
//
// The data file alone decides whether a shard exists, and it appears in one rename. The index file is derived from
// it: mounting reads nothing else, and a lost one is rebuilt by a scan. All offsets in this package's API are
// relative to the record area.
//
// # Data file
//
// superblock.go draws the superblock, whose form is 0 for a replica, 1 for a data fragment and 2 for parity. The record
// area has:
//
//   - Write replica: the writer's records, in sequence order from 0, and block-aligned (in version 1, packed).
//   - Other replica: the same records, packed, without the needles that compaction dropped.
//   - Data fragment i: the same, for the sequence numbers from bound i up to bound i+1.
//   - Parity fragment: Reed-Solomon parity of the data fragments' record areas, each extended with zeros.
//
// Packed records are contiguous. A block-aligned record starts at a multiple of 4 KiB, unless it fits into the rest of
// its predecessor's last block and both belong to one append. So no append rewrites a block that holds acknowledged
// bytes. The padding is zeros, takes 1.2% for 150 KB images, and disappears when a job rewrites the volume.
//
// The trailer holds a checksum for each 64 KiB of parity, and then the data fragments' indexes, each after its length
// in 4 bytes.
//
// The last two fragment numbers are parity, and the last nonzero stripe bound gives the width. A restore reads the
// superblock's expiry and writer, which is zero before cluster version 4.
//
// # Index file
//
// indexfile.go draws it. Its list of parts and manifests includes the needles that a scan found bad, and its earlier
// attempts are those whose tombstones a restore could still lose. Version 4, which a purge writes, has two further
// fields, each after its length (4):
//
//   - The purged needles, as a portable Roaring bitmap. Parity lists those of its whole stripe.
//   - The intent or nothing: such a bitmap, and for each 4 KiB block its file offset (8), length (2), and bytes before
//     the trailing zeros (4 + length).
//
// # Recovery
//
// A write replica takes each batch with one write and one fdatasync, and writes a checkpoint every 32 MiB (256 MiB on a
// hard disk). After a failed write or sync, or a restart, it takes no more appends. A mount needs no write to succeed,
// and serves every needle that verifies.
//
// What a mount finds has these results:
//
//   - A final index file: the data file is not opened.
//   - An intent: its blocks are written and synced; if that fails, the shard is incomplete.
//   - A write replica with bytes beyond its index file, or without one: the file is synced, those bytes are read from
//     the disk and scanned, and a final index file is written.
//   - A missing or damaged index file: the same, for all records.
//   - Damage followed by a valid record: the needles in the gap are listed as bad, until they are patched from another
//     shard.
//   - Zeros or damage after a write replica's last valid record: the bytes count as no needle, and are truncated once
//     the directory has confirmed the length.
//   - A data file shorter than its index: the missing needles are listed as bad.
//   - A damaged superblock and an intact index file: the shard serves, and the next scrub rewrites the superblock.
//   - Neither an intact superblock nor an intact index file: incomplete: the salt is computed from the headers, and the
//     shard appears as a replica. If the headers disagree, each record whose content verifies is indexed. If the salt
//     could come from a damaged needle's content, only jobs read the later needles.
//   - Unreadable sectors during a scan: incomplete: the scan reads around them.
//   - A short parity fragment, or a scan that contradicts the superblock: incomplete.
//   - A file that cannot be opened, or of which nothing can be read: it is reported as damaged and kept.
//   - A newer version: the files are left alone, and are not reported as a shard.
//
// An incomplete shard serves readers and jobs, and is reported as damaged so that a job replaces it. Its index is never
// saved. The store opens unreadable files again after 2 s, and then at intervals that double up to an hour.
//
// A power loss can tear an unacknowledged batch so that a valid record follows a bad one, which looks the same as bit
// rot. The intact end is the first such bad needle. The index file of a version 1 data file keeps version 1.
//
// The engine assumes that a disk changes no 4 KiB block other than those being written.
//
// # Extents
//
// How a write replica grows depends on its disk:
//
//   - Flash: each append extends it.
//   - Hard disk (15 of the last 16 syncs that extended a file took 8 ms or more): appends of up to 1 MiB overwrite an
//     extent of 1 to 4 MiB of zeros, so the file system commits nothing; larger ones extend the file.
//
// The next extent is written between two appends if there is a pause, and otherwise together with an append. A closed
// replica is trimmed to its last record. One that was open at a crash keeps its unused zeros until a job rewrites it.
// Files are never recycled, so an extent cannot hold deleted bytes. Extents gain nothing on a copy-on-write file
// system; use ext4 or XFS.
package volume
