package lease

import (
	"fmt"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	wordBits = 64
	pageBits = 4096
)

type tombstonePage [pageBits / wordBits]atomic.Uint64

// tombstoneSet is a paged bitmap that only grows, for one writer and any number of lock-free readers. It costs
// at most about one bit per needle, and nothing for a page without tombstones.
type tombstoneSet struct {
	pages atomic.Pointer[[]atomic.Pointer[tombstonePage]]
}

func (s *tombstoneSet) contains(sequence cluster.Sequence) bool {
	pages := s.pages.Load()
	if pages == nil || int(sequence/pageBits) >= len(*pages) {
		return false
	}
	page := (*pages)[sequence/pageBits].Load()
	return page != nil && page[sequence%pageBits/wordBits].Load()>>(sequence%wordBits)&1 != 0
}

// addEncoded adds a set in the portable Roaring format. It changes nothing if the encoding is invalid.
func (s *tombstoneSet) addEncoded(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	bitmap := roaring.New()
	if _, err := bitmap.FromUnsafeBytes(encoded); err != nil {
		return fmt.Errorf("decode bitmap: %w", err)
	}
	if err := bitmap.Validate(); err != nil {
		return fmt.Errorf("validate bitmap: %w", err)
	}
	if bitmap.IsEmpty() {
		return nil
	}
	pages := s.growPages(int(bitmap.Maximum()/pageBits) + 1)
	for iterator := bitmap.Iterator(); iterator.HasNext(); {
		first := iterator.Next()
		word := uint64(1) << (first % wordBits)
		for iterator.HasNext() && iterator.PeekNext()/wordBits == first/wordBits {
			word |= 1 << (iterator.Next() % wordBits)
		}
		page := &pages[first/pageBits]
		if page.Load() == nil {
			page.Store(new(tombstonePage))
		}
		page.Load()[first%pageBits/wordBits].Or(word)
	}
	return nil
}

func (s *tombstoneSet) growPages(pageCount int) []atomic.Pointer[tombstonePage] {
	var current []atomic.Pointer[tombstonePage]
	if pages := s.pages.Load(); pages != nil {
		current = *pages
	}
	if pageCount <= len(current) {
		return current
	}
	grown := make([]atomic.Pointer[tombstonePage], pageCount)
	for index := range current {
		grown[index].Store(current[index].Load())
	}
	s.pages.Store(&grown)
	return grown
}
