package leases

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// observedRange is the part of the directory's history from which the table has seen every change: the versions
// after floor, up to latest. It is zero from a restore until the next command.
type observedRange struct {
	floor  uint64
	latest metadata.Cursor
}

func (r *observedRange) extendRange(meta state.Meta) {
	if r.latest == (metadata.Cursor{}) {
		r.floor = meta.Version
	}
	r.latest = metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
}

// versionIndex tells without a read of the state that a volume has no tombstone after a cursor. It starts empty,
// and grows to at most 8 bytes for each volume.
type versionIndex struct {
	observed observedRange
	// pages holds the version of each volume's latest observed tombstone, by volume ID >> pageBits.
	pages map[cluster.VolumeID]*[1 << pageBits]uint64
}

func newVersionIndex() versionIndex {
	return versionIndex{pages: map[cluster.VolumeID]*[1 << pageBits]uint64{}}
}

func (x *versionIndex) recordTombstone(volume cluster.VolumeID, version uint64) {
	page := x.pages[volume>>pageBits]
	if page == nil {
		page = new([1 << pageBits]uint64)
		x.pages[volume>>pageBits] = page
	}
	page[volume%(1<<pageBits)] = version
}

// isCurrent reports whether the subscriber is certain to have every tombstone up to observed.latest.
func (x *versionIndex) isCurrent(subscription protocol.Subscription) bool {
	cursor, latest := subscription.Cursor, x.observed.latest
	if cursor.Version == 0 || cursor.Incarnation != latest.Incarnation || cursor.Version < x.observed.floor || cursor.Version > latest.Version {
		return false
	}
	page := x.pages[subscription.Volume>>pageBits]
	return page == nil || page[subscription.Volume%(1<<pageBits)] <= cursor.Version
}
