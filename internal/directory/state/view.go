package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// View reads the state. Its results are consistent with each other if Reader is a snapshot.
type View struct {
	Reader pebble.Reader
}

// getRecord returns nil if the key does not exist.
func getRecord[Record any](view View, key []byte) (*Record, error) {
	encoded, closer, err := view.Reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read key %x: %w", key, err)
	}
	defer closer.Close()
	record, err := decodeValue[Record](encoded)
	return &record, err
}

// scanKeys visits the keys that start with prefix, from start on, until visit returns false or an error.
// The slices that it passes are valid only during the call.
func (v View) scanKeys(prefix, start []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: getUpperBound(prefix)})
	if err != nil {
		return fmt.Errorf("scan from key %x: %w", start, err)
	}
	for proceed := iterator.First(); proceed && err == nil; proceed = proceed && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			proceed, err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// scanRecords is scanKeys for CBOR values.
func scanRecords[Record any](view View, start []byte, visit func(key []byte, record Record) bool) error {
	return view.scanKeys(start[:1], start, func(key, value []byte) (bool, error) {
		record, err := decodeValue[Record](value)
		return err == nil && visit(key, record), err
	})
}

func listRecords[Record any](view View, prefix byte) (records []Record, err error) {
	err = scanRecords(view, makeKey(prefix), func(_ []byte, record Record) bool {
		records = append(records, record)
		return true
	})
	return records, err
}

// GetMeta refuses a state whose cluster version this build does not support.
func (v View) GetMeta() (Meta, error) {
	meta, err := getRecord[Meta](v, makeKey(prefixMeta))
	if err != nil || meta == nil {
		return Meta{}, err
	}
	if err := cluster.GetBuild().CheckVersion(meta.ClusterVersion); err != nil {
		return Meta{}, fmt.Errorf("directory state: %w", err)
	}
	return *meta, nil
}

// GetVolume returns nil for an unknown volume. It expands the summary of a dropped one.
func (v View) GetVolume(id cluster.VolumeID) (*Volume, error) {
	if volume, err := getRecord[Volume](v, makeKey(prefixVolume, uint64(id))); volume != nil || err != nil {
		return volume, err
	}
	return v.getDroppedVolume(id)
}

// ListNodes returns all nodes, including removed ones.
func (v View) ListNodes() ([]Node, error) { return listRecords[Node](v, prefixNode) }

// ListDisks returns all disks, including detached ones.
func (v View) ListDisks() ([]Disk, error) { return listRecords[Disk](v, prefixDisk) }

// ListVolumeIDs returns up to limit volumes from start on, without the dropped ones.
func (v View) ListVolumeIDs(start cluster.VolumeID, limit int) ([]cluster.VolumeID, error) {
	return v.listIndex(prefixVolume, start, limit)
}

// ListPendingWorkIDs is ListVolumeIDs for the volumes that are unsealed, have a job, or lack their nominal shards.
func (v View) ListPendingWorkIDs(start cluster.VolumeID, limit int) ([]cluster.VolumeID, error) {
	return v.listIndex(prefixPendingWork, start, limit)
}

func (v View) listIndex(prefix byte, start cluster.VolumeID, limit int) (ids []cluster.VolumeID, err error) {
	err = v.scanKeys(makeKey(prefix), makeKey(prefix, uint64(start)), func(key, _ []byte) (bool, error) {
		ids = append(ids, cluster.VolumeID(getKeyPart(key, 0)))
		return len(ids) < limit, nil
	})
	return ids, err
}

// ShardSummary is the part of a shard that changes, as the index by disk holds it.
type ShardSummary struct {
	End           cluster.Sequence
	SizeBytes     int64
	Open, Damaged bool
	IsUnverified  bool
	Purged        metadata.PurgeSummary
}

const (
	flagOpen = 1 << iota
	flagDamaged
	flagUnverified
)

func (s Shard) getSummary() ShardSummary {
	return ShardSummary{End: s.End, SizeBytes: s.SizeBytes, Open: s.Open, Damaged: s.Damaged, Purged: s.Purged, IsUnverified: s.IsUnverified}
}

func (s ShardSummary) encodeValue() []byte {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(s.End)), uint64(s.SizeBytes))
	var flags byte
	if s.Open {
		flags |= flagOpen
	}
	if s.Damaged {
		flags |= flagDamaged
	}
	if s.IsUnverified {
		flags |= flagUnverified
	}
	if value = append(value, flags); s.Purged.Count > 0 {
		value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(value, s.Purged.Count), s.Purged.HashSum)
	}
	return value
}

func parsePurgeSummary(encoded []byte) metadata.PurgeSummary {
	if len(encoded) == 0 {
		return metadata.PurgeSummary{}
	}
	return metadata.PurgeSummary{Count: binary.BigEndian.Uint32(encoded), HashSum: binary.BigEndian.Uint32(encoded[4:])}
}

// ScanDiskShards visits a disk's shards of the volumes from start on, until visit returns false.
func (v View) ScanDiskShards(disk cluster.DiskID, start cluster.VolumeID, visit func(DiskShardKey, ShardSummary) bool) error {
	prefix := makeKey(prefixShard, uint64(disk))
	return v.scanKeys(prefix, makeKey(prefixShard, uint64(disk), uint64(start)), func(key, value []byte) (bool, error) {
		return visit(parseShardKey(key), ShardSummary{
			End:          cluster.Sequence(binary.BigEndian.Uint32(value)),
			SizeBytes:    int64(binary.BigEndian.Uint64(value[4:])),
			Open:         value[12]&flagOpen != 0,
			Damaged:      value[12]&flagDamaged != 0,
			IsUnverified: value[12]&flagUnverified != 0,
			Purged:       parsePurgeSummary(value[13:]),
		}), nil
	})
}

// ListDiskVolumeIDs is ListVolumeIDs for the volumes that have a shard on a disk.
func (v View) ListDiskVolumeIDs(disk cluster.DiskID, start cluster.VolumeID, limit int) (ids []cluster.VolumeID, err error) {
	err = v.ScanDiskShards(disk, start, func(key DiskShardKey, _ ShardSummary) bool {
		if len(ids) == 0 || ids[len(ids)-1] != key.Volume {
			ids = append(ids, key.Volume)
		}
		return len(ids) < limit
	})
	return ids, err
}

func parseShardKey(key []byte) DiskShardKey {
	return DiskShardKey{Volume: cluster.VolumeID(getKeyPart(key, 1)), Shard: cluster.ShardID(getKeyPart(key, 2))}
}

// DiffInventory compares a disk's inventory with its committed shards outside the omitted buckets. It returns the
// reports that would change something, and the committed shards that the disk lacks.
func (v View) DiffInventory(disk cluster.DiskID, inventory []metadata.ShardReport, omitted metadata.BucketSet) (changed []metadata.ShardReport, lost []DiskShardKey, err error) {
	committed := make(map[DiskShardKey]ShardSummary, len(inventory))
	err = v.ScanDiskShards(disk, 0, func(key DiskShardKey, summary ShardSummary) bool {
		if !omitted.ContainsShard(key.Shard) {
			committed[key] = summary
		}
		return true
	})
	for _, report := range inventory {
		key := DiskShardKey{Volume: report.Info.Volume, Shard: report.Info.Shard}
		if summary, exists := committed[key]; !exists || summary != newShard(report).getSummary() {
			changed = append(changed, report)
		}
		delete(committed, key)
	}
	for key := range committed {
		lost = append(lost, key)
	}
	return changed, lost, err
}

// ReadFeed returns up to limit entries with versions above after and at most until, as a page of the route feed.
func (v View) ReadFeed(after, until uint64, limit int) (protocol.FollowRoutesResponse, error) {
	meta, err := v.GetMeta()
	if err != nil {
		return protocol.FollowRoutesResponse{}, err
	}
	page := protocol.FollowRoutesResponse{Cursor: metadata.Cursor{Incarnation: meta.Incarnation, Version: max(after, until)}}
	if after < meta.KeysVersion {
		page.Keys = meta.Keys
	}
	err = scanRecords(v, makeKey(prefixFeed, after+1), func(key []byte, entry FeedEntry) bool {
		switch version := getKeyPart(key, 0); {
		case version > until:
			return false
		case len(page.Nodes)+len(page.Routes)+len(page.Dropped) == limit:
			page.Cursor.Version, page.More = version-1, true
			return false
		case entry.Node != nil:
			page.Nodes = append(page.Nodes, *entry.Node)
		case entry.Route != nil:
			page.Routes = append(page.Routes, *entry.Route)
		case entry.Dropped != nil:
			page.Dropped = append(page.Dropped, *entry.Dropped)
		}
		return true
	})
	return page, err
}
