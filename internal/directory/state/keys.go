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
