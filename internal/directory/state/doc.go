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
package state
