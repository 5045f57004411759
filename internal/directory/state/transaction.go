package state

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Changes tells the member's in-memory structures what a command wrote.
type Changes struct {
	Meta Meta
	// Digest is set by HashRange.
	Digest *Digest
	// PreviousVersion is Meta.Version before the command.
	PreviousVersion uint64
	Nodes           []Node
	Disks           []Disk
	Volumes         []cluster.VolumeID
	// Tombstones lists the added tombstones.
	Tombstones []metadata.TombstoneSet
	// FoldableVolumes lists the volumes that are due for View.PlanFolds.
	FoldableVolumes []cluster.VolumeID
	// Tenancy lists the merged tenants and credentials.
	Tenancy []TenancyChange
}

// transaction executes one command. The first storage error is kept in err, and stops the member.
// A command has to decide on a rejection before its first write.
type transaction struct {
	view    View
	batch   *pebble.Batch
	nowUnix int64
	meta    Meta
	// proposedVersion is the cluster version at which the command was encoded.
	proposedVersion cluster.Version
	// keepsVersion is set by a command whose loss in a rollback is harmless.
	keepsVersion bool
	// disks holds the disks that the command changed. Many of its volumes may update the totals of one disk.
	disks map[cluster.DiskID]*Disk
	// machines caches the machine of each node for getMachine.
	machines map[string]string
	// scratchBitmap saves logTakedownMarks the allocations for each volume of a delete.
	scratchBitmap roaring.Bitmap
	changes       Changes
	result        Result
	err           error
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *transaction) setValue(key, value []byte) { t.recordError(t.batch.Set(key, value, nil)) }

func (t *transaction) deleteKey(key []byte) { t.recordError(t.batch.Delete(key, nil)) }

func (t *transaction) setRecord(key []byte, record any) {
	encoded, err := cbor.Marshal(record)
	t.recordError(err)
	t.setValue(key, encoded)
}

func (t *transaction) advanceVersion() uint64 {
	t.meta.Version++
	return t.meta.Version
}

func (t *transaction) flushRecords() {
	for _, id := range slices.Sorted(maps.Keys(t.disks)) {
		t.setRecord(makeKey(prefixDisk, uint64(id)), t.disks[id])
		t.changes.Disks = append(t.changes.Disks, *t.disks[id])
	}
	t.recordDeleteTime()
	if t.meta.EpochStart != 0 && !t.keepsVersion {
		t.advanceVersion() // so that a mark covers every command
	}
	t.setRecord(makeKey(prefixMeta), t.meta)
}

// replaceFeedEntry keeps only the latest entry of a record in the feed, and returns its version.
func (t *transaction) replaceFeedEntry(previousVersion uint64, entry FeedEntry) uint64 {
	if previousVersion != 0 {
		t.deleteKey(makeKey(prefixFeed, previousVersion))
	}
	t.meta.FeedVersion = t.advanceVersion()
	t.setRecord(makeKey(prefixFeed, t.meta.FeedVersion), entry)
	return t.meta.FeedVersion
}

func (t *transaction) getNode(name string) *Node {
	node, err := getRecord[Node](t.view, makeNodeKey(name))
	t.recordError(err)
	return node
}

func (t *transaction) putNode(node *Node) {
	delete(t.machines, node.Node.Name)
	node.FeedVersion = t.replaceFeedEntry(node.FeedVersion, FeedEntry{Node: &node.NodeRecord})
	t.setRecord(makeNodeKey(node.Node.Name), node)
	t.changes.Nodes = append(t.changes.Nodes, *node)
}

func (t *transaction) getDisk(id cluster.DiskID) *Disk {
	if disk := t.disks[id]; disk != nil {
		return disk
	}
	disk, err := getRecord[Disk](t.view, makeKey(prefixDisk, uint64(id)))
	t.recordError(err)
	return disk
}

// editDisk returns a record that is written when the command ends. It creates a missing one.
func (t *transaction) editDisk(id cluster.DiskID) *Disk {
	disk := t.getDisk(id)
	if disk == nil {
		disk = &Disk{ID: id, Detached: true}
	}
	t.disks[id] = disk
	return disk
}

// isDiskCurrent reports whether process still runs the disk and has reported its inventory. A shard enters a
// record unreported only under this condition, so a later inventory is sure to correct the record.
func (t *transaction) isDiskCurrent(id cluster.DiskID, process cluster.ProcessID) bool {
	disk := t.getDisk(id)
	if disk == nil || disk.Detached || disk.InventoryProcess != process {
		return false
	}
	node := t.getNode(disk.Node)
	return node != nil && node.Node.Process == process
}

func (t *transaction) getVolume(id cluster.VolumeID) *Volume {
	volume, err := t.view.GetVolume(id)
	t.recordError(err)
	return volume
}

// updateVolume applies edit to a copy of volume and, if that changes anything, writes it.
func (t *transaction) updateVolume(volume *Volume, edit func(*Volume)) {
	updated := *volume
	updated.Shards = slices.Clone(volume.Shards)
	edit(&updated)
	if !reflect.DeepEqual(volume, &updated) {
		t.putVolume(volume, &updated)
	}
}

// putVolume writes a volume and maintains every index and total. previous is nil for a new volume.
func (t *transaction) putVolume(previous, volume *Volume) {
	id := volume.Volume.ID
	t.changes.Volumes = append(t.changes.Volumes, id)
	t.indexUnsettledVolume(previous, volume)
	t.indexUnexaminedVolume(previous, volume)
	if previous != nil && previous.IsSummary && !volume.IsSummary { // a rolled-back directory had issued the ID again
		t.editDroppedRoutes(id, (*metadata.VolumeSet).RemoveVolume)
	}
	if previous != nil && previous.IsDropped() {
		t.deleteKey(makeKey(prefixSummary, uint64(id)))
		previous = nil
	}
	if previous != nil {
		t.meta.countVolume(previous, -1)
		t.addDiskTotals(previous, -1)
		for _, stored := range previous.Shards {
			if volume.FindShard(stored.GetKey()) == nil {
				t.deleteKey(makeShardKey(prefixShard, stored.Disk, id, stored.ID))
			}
		}
	}
	if volume.IsDropped() {
		t.putSummary(previous, volume)
		return
	}
	t.meta.countVolume(volume, 1)
	t.addDiskTotals(volume, 1)
	for _, stored := range volume.Shards {
		t.setValue(makeShardKey(prefixShard, stored.Disk, id, stored.ID), stored.getSummary().encodeValue())
	}
	if t.updateSharesMachine(volume); volume.needsPendingWork() {
		t.setValue(makeKey(prefixPendingWork, uint64(id)), nil)
	} else if previous != nil && previous.needsPendingWork() {
		t.deleteKey(makeKey(prefixPendingWork, uint64(id)))
	}
	if route := volume.GetRoute(); previous == nil || !reflect.DeepEqual(route, previous.GetRoute()) {
		volume.FeedVersion = t.replaceFeedEntry(volume.FeedVersion, FeedEntry{Route: &route})
	}
	volume.Revision++
	t.setRecord(makeKey(prefixVolume, uint64(id)), volume)
}

func (t *transaction) addDiskTotals(volume *Volume, sign int64) {
	for _, stored := range volume.Shards {
		disk := t.editDisk(stored.Disk)
		if disk.HasHashSum {
			disk.HashSum += uint64(sign) * metadata.HashShard(volume.GetReport(stored))
		}
		if stored.Retired {
			continue
		}
		disk.ShardCount += sign
		disk.StoredBytes += sign * stored.SizeBytes
		if stored.Open && !volume.Sealed {
			disk.OpenWeight += sign * GetOpenWeight(volume.Spare)
		}
	}
}

// GetOpenWeight returns what an open write replica adds to Disk.OpenWeight.
func GetOpenWeight(isSpare bool) int64 {
	if isSpare {
		return SpareWeight
	}
	return ActiveWeight
}

func (t *transaction) hasKey(key []byte) bool {
	_, closer, err := t.batch.Get(key)
	if err == nil {
		t.recordError(closer.Close())
	} else if !errors.Is(err, pebble.ErrNotFound) {
		t.recordError(err)
	}
	return err == nil
}
