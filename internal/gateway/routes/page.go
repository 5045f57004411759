package routes

import (
	"math/bits"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	pageBits = 10
	pageSize = 1 << pageBits
)

// page has the entries of pageSize consecutive volume IDs. Volume counters are dense, but where objects expire most
// volumes are dropped, so a page stores only the entries that are not zero.
type page struct {
	// presence has a bit for each element of entries, at its offset in the page.
	presence [pageSize / 64]uint64
	entries  []entry
}

// findEntry returns the index in entries that the volume has, or would get.
func (p *page) findEntry(volume cluster.VolumeID) (index int, isPresent bool) {
	wordIndex, mask := volume%pageSize/64, uint64(1)<<(volume%64)
	for _, word := range p.presence[:wordIndex] {
		index += bits.OnesCount64(word)
	}
	return index + bits.OnesCount64(p.presence[wordIndex]&(mask-1)), p.presence[wordIndex]&mask != 0
}

// getEntry returns the zero entry for a volume without a route.
func (t *table) getEntry(volume cluster.VolumeID) entry {
	if p := t.pages[volume>>pageBits]; p != nil {
		if index, isPresent := p.findEntry(volume); isPresent {
			return p.entries[index]
		}
	}
	return entry{}
}

// setEntry frees the volume's memory if value is zero.
func (t *table) setEntry(volume cluster.VolumeID, value entry) {
	p := t.pages[volume>>pageBits]
	if p == nil {
		p = &page{}
		t.pages[volume>>pageBits] = p
	}
	word, mask := &p.presence[volume%pageSize/64], uint64(1)<<(volume%64)
	switch index, isPresent := p.findEntry(volume); {
	case isPresent && value != entry{}:
		p.entries[index] = value
	case isPresent:
		*word, p.entries = *word&^mask, slices.Delete(p.entries, index, index+1)
	case value != entry{}:
		*word, p.entries = *word|mask, slices.Insert(p.entries, index, value)
	}
	if len(p.entries) == 0 {
		delete(t.pages, volume>>pageBits)
	} else if 3*len(p.entries) < cap(p.entries) || len(p.entries) == pageSize && cap(p.entries) > pageSize {
		p.entries = slices.Clone(p.entries)
	}
}
