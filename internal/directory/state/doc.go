// Package state is the directory's replicated state machine. It keeps everything in Pebble, and holds nothing
// in memory between commands.
//
// A key is one prefix byte followed by big-endian integers or a name. Structured values are CBOR.
//
//	m                     Meta, including the cluster version
//	n name                Node
//	d disk                Disk
//	v volume              Volume
//	s volume              volumeSummary of a dropped volume, which has no other key but its tombstones
//	a volume              empty: the volume is unsealed, has a job, or lacks its nominal shards
//	c disk volume shard    end (4) | size (8) | flags (1): the shards by disk
//	f version             FeedEntry: the latest route of a volume, record of a node, or set of dropped volumes
//	g volume              droppedRoutes of the metadata.VolumeSetSize volumes from that one on
//	t volume version time Roaring bitmap: tombstones
//	D version             metadata.TombstoneSet of needles with a takedown, from cluster version 6 on
//	e version             version (8): the last one before the epoch that starts at the key's version
//	o sequence            metadata.SyncRecords that the other site has not confirmed
//	k site name           metadata.SkippedStore
//	i site disk           metadata.KnownDisk
//	u volume disk         empty: the disk was abandoned with a shard of the volume
//	j object copy         metadata.CopyLink; each needle is a volume and a sequence number
//	b copy object         the key of that link, if the copy expires
//	h time digest         metadata.DeleteRecord
//	l time needle         metadata.HistoryArchive, by its LatestUnixMilli
//	L site end needle     the key of that archive, by its EndSequence
//	H                     HistorySummary
//	T tenant              metadata.Tenant
//	K access key          metadata.Credential
//	C gen. expiry tenant  metadata.Usage of one generation of counters
//	Z needle              metadata.UsageCounter of a deleted object that no report has settled
//	P version             IDs of this site's objects, whose deletes follow that version and are not in the usage yet
//	q                     UsageStatus
//	G                     metadata.ClusterUsage
//	U volume              UnsettledVolume
//	E volume              UnexaminedVolume
//	N needle              metadata.UnacknowledgedNeedle whose idempotency record may still choose a winner, or whose binding is to be cancelled
//	W needle              metadata.Duplicate whose winner is live
//	R first key           protocol.RangeRecord of the name table
//	M first key           protocol.RangeMarks
//	S name                protocol.TableServer
//	O                     SetOperations: the running and failed operations
//	r disk volume shard    only in cluster version 1: a removal order that is not acknowledged
//	x shard                only in cluster version 1: the shard is retired
//
// # Dropped volumes
//
// A summary replaces the record and the route of a dropped volume:
//
//   - A read of one of its objects: 404 from the tombstone or the ID's expiry, as before. A summary is no evidence of
//     absence.
//   - An old disk brings a file back: The summary has the volume's salt and length, so the file is adopted and removed
//     with the usual proof.
//   - A rolled-back directory issues the ID again: The salt differs, so the other site refuses the new volume.
//   - A directory is rebuilt or restored: Imports and backups include the summaries and tombstones.
//   - A gateway was down: The route feed keeps one bit for each dropped volume.
//
// An expired volume with linked copies stays while an absent disk may have it, because its drop deletes the links.
//
// # Details of the values
//
// test/formats/testdata/golden lists the field names. Integers in keys have 8 bytes. Further keys, and the values that
// are not CBOR:
//
//   - s volume: summary of a dropped volume: salt (4), length (4), writer process (8), and Unix times of creation and
//     sealing (4 each).
//   - a volume: empty: the volume is unsealed or unconfirmed, has an unverified tail, a job or a surplus shard, or
//     lacks shards or needles.
//   - c disk, volume, shard: end (4), size (8) and flags (1) of a shard, by disk, and after a purge the count (4) and
//     hash (4) of its purged needles.
//   - t volume, version, Unix time (absent under cluster version 1): tombstones, as a portable Roaring bitmap; Pebble's
//     optional block property haystore.tombstone-versions has the range of their versions.
//   - i site, disk: a disk of either site: its node, whether it is destroyed, and how often it has returned after that;
//     also the data_dir of a gateway without a store, whose ID is the first 8 bytes of the SHA-256 of "haystore gateway
//     NAME", XOR a 32-bit generation.
//   - C generation, expiry, tenant: a counter of objects and bytes; generation 2^62 has each tenant's uncertainty.
//   - Y log ID: the time up to which a node's log of registers is synced.
//   - h time, digest: a record of the delete history: token name, site, number, epoch, time, and IDs without their MACs
//     (23 bytes each, or 27 with an expiry). From cluster version 6 it may have changed names, or ranges of uploaded
//     needles, for the feeds.
//   - Q site, number: the epoch and the key of that site's record, for the feed of deletes.
//   - l time, volume, sequence: from cluster version 6, the pointer to an archive: its unsigned ID, site, epoch,
//     numbers, times and tenants. The object is a CBOR map whose Records has up to 4,096 records, or about 4 MiB.
//   - j object, copy (each a volume and a sequence number): the unsigned ID of a chunk or duplicate that has bytes of
//     the object. Under the sequence number 2^25, it names a volume with earlier attempts of this one's needles.
//   - j group, copy: the same for an unacknowledged upload. The group is the volume 2^32 and a checksum; 2^32 + 1 and a
//     checksum, after confirm-in-use; or 2^32 + 2 and a tus upload. The unused parts of an S3 key are in the volume
//     2^32 with a hash of the key, and a copy in 2^32 + 2 with media code 255 stands for that key's uploads. One with
//     media code 2 has the size and checksum of a multipart object. The objects that were taken down under a name have
//     2^33 plus the high half of its 64-bit hash, and the low half. A taken-down empty object has such a group for the
//     hash of its row, which is also the copy, and one for the hash of empty NAME.
//   - j 2^32 - 1, checksum, copy: a retry record, with the fields of attribute 4. The log copies/ has them as retry.
//   - k site (1), name: a store that a restore skipped, and whether it has since reported or been removed.
//     ~gateway/NAME is such a gateway, ~read/NAME one that was read, and ~interval/START/END the times that the others
//     replay.
package state
