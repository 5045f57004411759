package state

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
)

// BulkWriter encodes records directly, for benchmarks whose state is too large to build from commands. The caller
// keeps the indexes and totals consistent, and supplies the records in the order that the function requires.
type BulkWriter func(key, value []byte) error

func (w BulkWriter) writeRecord(key []byte, record any) error {
	encoded, err := cbor.Marshal(record)
	if err != nil {
		return err
	}
	return w(key, encoded)
}

// WriteMeta writes the singleton record.
func (w BulkWriter) WriteMeta(meta Meta) error { return w.writeRecord(makeKey(prefixMeta), meta) }

// WriteNode writes a node without its feed entry.
func (w BulkWriter) WriteNode(node Node) error {
	return w.writeRecord(makeNodeKey(node.Node.Name), node)
}

// WriteDisk writes a disk.
func (w BulkWriter) WriteDisk(disk Disk) error {
	return w.writeRecord(makeKey(prefixDisk, uint64(disk.ID)), disk)
}

// WriteVolume writes a volume without its index and feed entries.
func (w BulkWriter) WriteVolume(volume *Volume) error {
	return w.writeRecord(makeKey(prefixVolume, uint64(volume.Volume.ID)), volume)
}

// WriteDiskShard writes an entry of the index by disk.
func (w BulkWriter) WriteDiskShard(volume cluster.VolumeID, stored Shard) error {
	return w(makeShardKey(prefixShard, stored.Disk, volume, stored.ID), stored.getSummary().encodeValue())
}

// WriteFeedEntry writes an entry of the route feed.
func (w BulkWriter) WriteFeedEntry(version uint64, entry FeedEntry) error {
	return w.writeRecord(makeKey(prefixFeed, version), entry)
}

// WriteTombstones writes a bitmap from metadata.EncodeBitmap.
func (w BulkWriter) WriteTombstones(volume cluster.VolumeID, version uint64, bitmap []byte) error {
	return w(makeKey(prefixTombstone, uint64(volume), version), bitmap)
}
