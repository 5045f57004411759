package locations

import (
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	maxVolumeCount      = 1 << 16
	maxEntriesPerVolume = 8
)

type entry struct {
	Response
	expiry time.Time
}

// Table remembers the holders of the most often read volumes of one site. It is safe for concurrent use.
type Table struct {
	// volumes holds immutable slices, newest entry first.
	volumes *otter.Cache[cluster.VolumeID, []entry]
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{otter.Must(&otter.Options[cluster.VolumeID, []entry]{MaximumSize: maxVolumeCount})}
}

// FindHolders returns nil unless the needle has an unexpired entry. The caller must not modify the result.
func (t *Table) FindHolders(key cluster.NeedleKey) []string {
	if found := t.findEntry(key); time.Until(found.expiry) > 0 {
		return found.URLs
	}
	return nil
}

// StoreHolders replaces the entry that covers the needle.
func (t *Table) StoreHolders(key cluster.NeedleKey, response Response, lifetime time.Duration) {
	stored := entry{response, time.Now().Add(lifetime)}
	t.volumes.Compute(key.Volume, func(entries []entry, _ bool) ([]entry, otter.ComputeOp) {
		kept := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.coversSequence(key.Sequence) })
		return append([]entry{stored}, kept[:min(len(kept), maxEntriesPerVolume-1)]...), otter.WriteOp
	})
}

// LimitLifetime makes the entry that covers the needle expire within lifetime.
func (t *Table) LimitLifetime(key cluster.NeedleKey, lifetime time.Duration) {
	if found := t.findEntry(key); time.Until(found.expiry) > lifetime {
		t.StoreHolders(key, found.Response, lifetime)
	}
}

// RemoveVolume removes the entries of all fragments.
func (t *Table) RemoveVolume(volume cluster.VolumeID) { t.volumes.Invalidate(volume) }

func (t *Table) findEntry(key cluster.NeedleKey) entry {
	entries, _ := t.volumes.GetIfPresent(key.Volume)
	for _, candidate := range entries {
		if candidate.coversSequence(key.Sequence) {
			return candidate
		}
	}
	return entry{}
}
