package routes

import (
	"maps"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// diskIndex is a position in table.diskIDs. Zero means no disk.
type diskIndex uint32

// wideMarker in an entry's first element makes its second an index into table.wide.
const wideMarker diskIndex = math.MaxUint32

// entry is the route of a volume with up to two replicas.
type entry [cluster.ReplicasPerSite]diskIndex

// wideEntry is the route of a stripe, or of more than two replicas.
type wideEntry struct {
	disks    [cluster.StripeFragments]diskIndex
	bounds   [cluster.DataFragments + 1]cluster.Sequence
	isStripe bool
}

// table is the site's volume map. It takes 8 bytes per replicated volume and 56 per stripe, in memory that the
// garbage collector does not scan, and nothing for a volume without shards. It is not safe for concurrent use.
type table struct {
	pages      map[cluster.VolumeID]*page // by volume ID >> pageBits
	wide       []wideEntry
	freeWide   []diskIndex
	routeCount int

	diskIDs     []cluster.DiskID
	diskIndexes map[cluster.DiskID]diskIndex
	// Records are replaced, never modified, so that callers can keep them.
	nodes      map[string]*metadata.NodeRecord
	diskOwners map[cluster.DiskID]*metadata.NodeRecord
	// departedDisks has the last node of each disk that has left diskOwners.
	departedDisks map[cluster.DiskID]string
}

func newTable() *table {
	return &table{
		pages:   map[cluster.VolumeID]*page{},
		diskIDs: []cluster.DiskID{0}, diskIndexes: map[cluster.DiskID]diskIndex{0: 0},
		nodes: map[string]*metadata.NodeRecord{}, diskOwners: map[cluster.DiskID]*metadata.NodeRecord{},
		departedDisks: map[cluster.DiskID]string{},
	}
}

func (t *table) setNode(record metadata.NodeRecord) {
	if previous := t.nodes[record.Node.Name]; previous != nil {
		for _, disk := range previous.Node.Disks {
			if owner := t.diskOwners[disk]; owner != nil && owner.Node.Name == record.Node.Name {
				delete(t.diskOwners, disk)
				t.departedDisks[disk] = record.Node.Name
			}
		}
		delete(t.nodes, record.Node.Name)
	}
	if record.Removed {
		return
	}
	t.nodes[record.Node.Name] = &record
	for _, disk := range record.Node.Disks {
		// A node that is down keeps listing a disk that has since been moved to another node.
		if t.diskOwners[disk] == nil || record.Health != cluster.Down {
			t.diskOwners[disk] = addDiskHealth(&record, disk)
			delete(t.departedDisks, disk)
		}
	}
}

// addDiskHealth returns the node as a reader of one disk should see it. A disk that is down may only have become read-only,
// so it makes its node no worse than suspect.
func addDiskHealth(record *metadata.NodeRecord, disk cluster.DiskID) *metadata.NodeRecord {
	if record.Health == cluster.Down || !slices.Contains(record.ImpairedDisks, disk) {
		return record
	}
	impaired := *record
	impaired.Health = cluster.Suspect
	return &impaired
}

func (t *table) internDisk(disk cluster.DiskID) diskIndex {
	index, isKnown := t.diskIndexes[disk]
	if !isKnown {
		index = diskIndex(len(t.diskIDs))
		t.diskIDs, t.diskIndexes[disk] = append(t.diskIDs, disk), index
	}
	return index
}

func (t *table) setRoute(route cluster.Route) {
	previous := t.getEntry(route.Volume)
	if previous != (entry{}) {
		t.routeCount--
	}
	if previous[0] == wideMarker {
		t.freeWide = append(t.freeWide, previous[1])
	}
	var wide wideEntry
	for index, disk := range route.Disks[:min(len(route.Disks), len(wide.disks))] {
		wide.disks[index] = t.internDisk(disk)
	}
	if route.Stripe != nil {
		wide.isStripe, wide.bounds = true, route.Stripe.Bounds
	}
	added := entry(wide.disks[:])
	if wide.isStripe || len(route.Disks) > len(added) {
		added = entry{wideMarker, t.addWide(wide)}
	}
	if added != (entry{}) {
		t.routeCount++
	}
	t.setEntry(route.Volume, added)
}

func (t *table) addWide(wide wideEntry) diskIndex {
	last := len(t.freeWide) - 1
	if last < 0 {
		t.wide = append(t.wide, wide)
		return diskIndex(len(t.wide) - 1)
	}
	index := t.freeWide[last]
	t.freeWide, t.wide[index] = t.freeWide[:last], wide
	return index
}

// getRoute returns a route without disks for an unknown volume. Stripe IDs are not kept.
func (t *table) getRoute(volume cluster.VolumeID) cluster.Route {
	route := cluster.Route{Volume: volume}
	slot := t.getEntry(volume)
	disks := slot[:]
	if slot[0] == wideMarker {
		wide := &t.wide[slot[1]]
		disks = wide.disks[:]
		if wide.isStripe {
			route.Stripe = &cluster.Stripe{Bounds: wide.bounds}
		}
	}
	for _, disk := range disks {
		if disk != 0 || route.Stripe != nil {
			route.Disks = append(slices.Grow(route.Disks, len(disks)-len(route.Disks)), t.diskIDs[disk])
		}
	}
	return route
}

// visitPages calls visit with the routes of each page, in order, until it fails.
func (t *table) visitPages(visit func([]cluster.Route) error) error {
	var routes []cluster.Route
	for _, page := range slices.Sorted(maps.Keys(t.pages)) {
		routes = routes[:0]
		for offset := range cluster.VolumeID(1 << pageBits) {
			if route := t.getRoute(page<<pageBits | offset); len(route.Disks) > 0 {
				routes = append(routes, route)
			}
		}
		if err := visit(routes); err != nil {
			return err
		}
	}
	return nil
}
