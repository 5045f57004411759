package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

const knownDisksPerOutboxEntry = 1000

func makeKnownDiskKey(site cluster.Site, id cluster.DiskID) []byte {
	return makeKey(prefixKnownDisk, uint64(site), uint64(id))
}

func (t *transaction) mergeKnownDisks(disks []metadata.KnownDisk) (changed []metadata.KnownDisk) {
	for _, disk := range disks {
		key := makeKnownDiskKey(disk.Site, disk.ID)
		known, err := getRecord[metadata.KnownDisk](t.view, key)
		if t.recordError(err); known == nil || disk.Supersedes(*known) {
			t.setRecord(key, disk)
			known, changed = &disk, append(changed, disk)
		}
		t.refuteDestruction(*known)
	}
	return changed
}

// refuteDestruction begins a new generation of a disk that counts as destroyed, although a node of this site has it.
func (t *transaction) refuteDestruction(known metadata.KnownDisk) {
	if !known.IsDestroyed || known.Site != t.meta.Incarnation.GetSite() || t.meta.ClusterVersion < cluster.Version4 {
		return
	}
	if disk := t.getDisk(known.ID); disk != nil && !disk.Abandoned {
		t.publishKnownDisks([]metadata.KnownDisk{{ID: known.ID, Site: known.Site, Node: disk.Node, Generation: known.Generation + 1}})
	}
}

func (t *transaction) publishKnownDisks(disks []metadata.KnownDisk) {
	for batch := range slices.Chunk(t.mergeKnownDisks(disks), knownDisksPerOutboxEntry) {
		t.appendOutbox(metadata.SyncRecords{KnownDisks: batch})
	}
}

// publishNodeDisks does nothing before cluster version 3, whose commit calls publishAllDisks.
func (t *transaction) publishNodeDisks(node cluster.Node) {
	if t.meta.ClusterVersion < cluster.Version3 {
		return
	}
	var known []metadata.KnownDisk
	for _, id := range node.Disks {
		known = append(known, metadata.KnownDisk{ID: id, Site: node.Endpoint.Site, Node: node.Name})
	}
	t.publishKnownDisks(known)
}

func (t *transaction) publishAllDisks() {
	disks, err := t.view.ListDisks()
	t.recordError(err)
	var known []metadata.KnownDisk
	for _, disk := range disks {
		if node := t.getNode(disk.Node); node != nil && (!disk.Abandoned || disk.ShardCount > 0) {
			known = append(known, metadata.KnownDisk{ID: disk.ID, Site: node.Node.Endpoint.Site, Node: disk.Node})
		}
	}
	t.publishKnownDisks(known)
}

// recordForgottenShards remembers that the files of a volume have left the cluster with their disks.
func (t *transaction) recordForgottenShards(volume cluster.VolumeID, shards []ShardKey) {
	if t.meta.ClusterVersion < cluster.Version3 {
		return
	}
	for _, shard := range shards {
		t.setValue(makeKey(prefixForgotten, uint64(volume), uint64(shard.Disk)), nil)
	}
}

// ConfirmDestruction records that the disks which have left a node hold no data any more.
type ConfirmDestruction struct {
	Node string `cbor:"Node"`
}

func (c ConfirmDestruction) applyTo(t *transaction) error {
	site := t.meta.Incarnation.GetSite()
	ids, err := t.view.ListKnownDiskIDs(site)
	t.recordError(err)
	departed, err := t.view.SelectDepartedDisks(site, ids)
	t.recordError(err)
	if departed = slices.DeleteFunc(departed, func(disk metadata.KnownDisk) bool { return disk.Node != c.Node }); len(departed) == 0 {
		return newConflict("no disk of node %q has left site %s: remove the node or its disk first", c.Node, site)
	}
	for index := range departed {
		departed[index].IsDestroyed = true
	}
	t.publishKnownDisks(departed)
	return nil
}

// ListKnownDiskIDs returns every disk that a node of site has registered with any of its directories.
func (v View) ListKnownDiskIDs(site cluster.Site) ([]cluster.DiskID, error) {
	return v.listDiskIDs(makeKey(prefixKnownDisk, uint64(site)))
}

// FindGatewayDisk returns the first generation of metadata.NewGatewayDisk that is not destroyed.
func (v View) FindGatewayDisk(site cluster.Site, nodeName string) (metadata.KnownDisk, error) {
	for generation := uint32(0); ; generation++ {
		disk := metadata.NewGatewayDisk(site, nodeName, generation)
		known, err := getRecord[metadata.KnownDisk](v, makeKnownDiskKey(site, disk.ID))
		if err != nil || known == nil || !known.IsDestroyed {
			return disk, err
		}
	}
}

// ListFormerDiskIDs returns the disks that were abandoned with a shard of volume.
func (v View) ListFormerDiskIDs(volume cluster.VolumeID) ([]cluster.DiskID, error) {
	return v.listDiskIDs(makeKey(prefixForgotten, uint64(volume)))
}

func (v View) listDiskIDs(prefix []byte) (ids []cluster.DiskID, err error) {
	err = v.scanKeys(prefix, prefix, func(key, _ []byte) (bool, error) {
		ids = append(ids, cluster.DiskID(getKeyPart(key, 1)))
		return true, nil
	})
	return ids, err
}

// SelectDepartedDisks returns those of ids that are abandoned, or that have never registered with this directory, each
// with its last node. site is the directory's own.
func (v View) SelectDepartedDisks(site cluster.Site, ids []cluster.DiskID) (departed []metadata.KnownDisk, _ error) {
	for _, id := range ids {
		known, err := getRecord[metadata.KnownDisk](v, makeKnownDiskKey(site, id))
		if err != nil {
			return nil, err
		}
		switch disk, err := getRecord[Disk](v, makeKey(prefixDisk, uint64(id))); {
		case err != nil:
			return nil, err
		case known == nil || disk != nil && !disk.Abandoned:
			continue
		case disk != nil:
			known.Node = disk.Node
		}
		departed = append(departed, *known)
	}
	return departed, nil
}
