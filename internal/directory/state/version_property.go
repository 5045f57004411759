package state

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// versionProperty is the range of the versions of the tombstones in one block or table of the database. A reader of
// recent tombstones skips the others, and reads a table that lacks the property as usual.
const versionProperty = "haystore.tombstone-versions"

// NewVersionCollector returns the collector that the database needs for versionProperty.
func NewVersionCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(versionProperty, versionMapper{}, nil)
}

func newVersionFilter(afterVersion uint64) pebble.BlockPropertyFilter {
	return sstable.NewBlockIntervalFilter(versionProperty, afterVersion+1, math.MaxUint64, nil)
}

type versionMapper struct{}

func (versionMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if len(key.UserKey) < undatedTombstoneKeyLength || key.UserKey[0] != prefixTombstone {
		return sstable.BlockInterval{}, nil
	}
	version := getKeyPart(key.UserKey, 1)
	return sstable.BlockInterval{Lower: version, Upper: version + 1}, nil
}

func (versionMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}
