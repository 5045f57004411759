package routes

import (
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// ListKnownDisks returns every disk that the map has ever had.
func (m *Map) ListKnownDisks() (disks []metadata.KnownDisk) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for id, name := range m.table.departedDisks {
		disks = append(disks, metadata.KnownDisk{ID: id, Site: m.options.Directory.Site, Node: name})
	}
	for id, owner := range m.table.diskOwners {
		disks = append(disks, metadata.KnownDisk{ID: id, Site: m.options.Directory.Site, Node: owner.Node.Name})
	}
	return disks
}

// encodeDepartedDisks returns records from which an empty table gets the same departedDisks, and no node.
func (t *table) encodeDepartedDisks() (records []metadata.NodeRecord) {
	for _, id := range slices.Sorted(maps.Keys(t.departedDisks)) {
		name := t.departedDisks[id]
		records = append(records, metadata.NodeRecord{Node: cluster.Node{Name: name, Disks: []cluster.DiskID{id}}}, metadata.NodeRecord{Node: cluster.Node{Name: name}, Removed: true})
	}
	return records
}
