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

// An entry's first element is at least firstMarker if its second is the offset of a long entry in table.words. It then
// is firstMarker plus the stripe's width, or plus zero for more than two replicas.
const firstMarker diskIndex = math.MaxUint32 - cluster.WideWidth

// entry is the route of a volume with up to two replicas.
type entry [cluster.ReplicasPerSite]diskIndex

// countLongEntryWords returns the parts of a long entry, which has the disks and then the bounds.
func countLongEntryWords(width int) (diskCount, boundCount int) {
	if width == 0 {
		return cluster.NarrowFragments, 0
	}
	return width + cluster.ParityFragments, width + 1
}

func getRouteWidth(route cluster.Route) int {
	if route.Stripe == nil {
		return 0
	}
	return route.Stripe.GetWidth()
}

// listRouteDisks omits the disks for which no entry has room.
func listRouteDisks(route cluster.Route) []cluster.DiskID {
	diskCount, _ := countLongEntryWords(getRouteWidth(route))
	return route.Disks[:min(len(route.Disks), diskCount)]
}

// table is the site's volume map. It takes 8 bytes per replicated volume, 52 per narrow stripe and 100 per wide one, in memory
// that the garbage collector does not scan, and nothing for a volume without shards. It is not safe for concurrent use.
type table struct {
	pages map[cluster.VolumeID]*page // by volume ID >> pageBits
	// words has the long entries, and freeOffsets the unused ones. Both are indexed by width.
	words       [cluster.WideWidth + 1][]uint32
	freeOffsets [cluster.WideWidth + 1][]diskIndex
	routeCount  int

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
	if previous[0] >= firstMarker {
		t.freeOffsets[previous[0]-firstMarker] = append(t.freeOffsets[previous[0]-firstMarker], previous[1])
	}
	var added entry
	if route.Stripe != nil || len(route.Disks) > len(added) {
		added = t.addLongEntry(route)
	} else {
		for index, disk := range route.Disks {
			added[index] = t.internDisk(disk)
		}
	}
	if added != (entry{}) {
		t.routeCount++
	}
	t.setEntry(route.Volume, added)
}

func (t *table) addLongEntry(route cluster.Route) entry {
	width := getRouteWidth(route)
	diskCount, boundCount := countLongEntryWords(width)
	offset := diskIndex(len(t.words[width]))
	if last := len(t.freeOffsets[width]) - 1; last >= 0 {
		offset, t.freeOffsets[width] = t.freeOffsets[width][last], t.freeOffsets[width][:last]
	} else {
		t.words[width] = append(t.words[width], make([]uint32, diskCount+boundCount)...)
	}
	words := t.words[width][offset:]
	clear(words[:diskCount])
	for index, disk := range listRouteDisks(route) {
		words[index] = uint32(t.internDisk(disk))
	}
	for index := range boundCount {
		words[diskCount+index] = uint32(route.Stripe.Bounds[index])
	}
	return entry{firstMarker + diskIndex(width), offset}
}

// countWords includes the unused long entries.
func (t *table) countWords() (count int) {
	for _, words := range t.words {
		count += len(words)
	}
	return count
}

// getRoute returns a route without disks for an unknown volume. Stripe IDs are not kept.
func (t *table) getRoute(volume cluster.VolumeID) cluster.Route {
	route := cluster.Route{Volume: volume}
	slot := t.getEntry(volume)
	disks := []uint32{uint32(slot[0]), uint32(slot[1])}
	if slot[0] >= firstMarker {
		width := int(slot[0] - firstMarker)
		diskCount, boundCount := countLongEntryWords(width)
		words := t.words[width][slot[1]:]
		if disks = words[:diskCount]; width > 0 {
			route.Stripe = &cluster.Stripe{}
		}
		for index := range boundCount {
			route.Stripe.Bounds[index] = cluster.Sequence(words[diskCount+index])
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
