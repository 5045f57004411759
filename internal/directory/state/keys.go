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
package state

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
)

const (
	prefixMeta         = 'm'
	prefixNode         = 'n'
	prefixDisk         = 'd'
	prefixVolume       = 'v'
	prefixSummary      = 's'
	prefixPendingWork  = 'a'
	prefixShard        = 'c'
	prefixFeed         = 'f'
	prefixDropped      = 'g'
	prefixTombstone    = 't'
	prefixEpoch        = 'e'
	prefixOutbox       = 'o'
	prefixSkippedStore = 'k'
	prefixKnownDisk    = 'i'
	prefixForgotten    = 'u'
	prefixCopyLink     = 'j'
	prefixExpiringCopy = 'b'
	prefixRemoval      = 'r'
	prefixRetired      = 'x'

	prefixUnsettledVolume  = 'U'
	prefixUndecidedNeedle  = 'N'
	prefixUnexaminedVolume = 'E'
	prefixDuplicate        = 'W'

	prefixRegisterLayout = 'y'
	prefixOperations     = 'O'
	prefixHistory        = 'h'
	prefixHistorySummary = 'H'
	prefixArchive        = 'l'
	prefixArchiveFeed    = 'L'

	prefixTenant       = 'T'
	prefixCredential   = 'K'
	prefixUsageCounter = 'C'
	prefixUsageStatus  = 'q'
	prefixClusterUsage = 'G'

	prefixUnsettledDelete = 'Z'
	prefixUncountedDelete = 'P'

	prefixRegisterLog = 'Y'
	prefixTakedown    = 'D'

	prefixTableRange  = 'R'
	prefixRangeMarks  = 'M'
	prefixTableServer = 'S'
)

func makeKey(prefix byte, parts ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(parts)), prefix)
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

func makeNodeKey(name string) []byte { return append([]byte{prefixNode}, name...) }

func makeShardKey(prefix byte, disk cluster.DiskID, volume cluster.VolumeID, id cluster.ShardID) []byte {
	return makeKey(prefix, uint64(disk), uint64(volume), uint64(id))
}

// getKeyPart returns the integer at index in a key from makeKey.
func getKeyPart(key []byte, index int) uint64 { return binary.BigEndian.Uint64(key[1+8*index:]) }

// getUpperBound returns the least key above all keys that start with prefix.
func getUpperBound(prefix []byte) []byte {
	bound := append([]byte(nil), prefix...)
	for bound[len(bound)-1] == 0xff {
		bound = bound[:len(bound)-1]
	}
	bound[len(bound)-1]++
	return bound
}

func decodeValue[Value any](encoded []byte) (Value, error) {
	var value Value
	err := codec.DecodeRecord(encoded, &value)
	return value, err
}
