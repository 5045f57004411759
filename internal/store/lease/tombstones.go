package lease

import (
	"math/bits"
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

func (s *tombstoneSet) addBitmap(bitmap *roaring.Bitmap) {
	if bitmap.IsEmpty() {
		return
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
}

// getBitmap returns at least the tombstones that were added before the call.
func (s *tombstoneSet) getBitmap() *roaring.Bitmap {
	bitmap, pages := roaring.New(), s.pages.Load()
	if pages == nil {
		return bitmap
	}
	var sequences []uint32
	for pageIndex := range *pages {
		page := (*pages)[pageIndex].Load()
		if page == nil {
			continue
		}
		sequences = sequences[:0]
		for wordIndex := range page {
			for word := page[wordIndex].Load(); word != 0; word &= word - 1 {
				sequences = append(sequences, uint32(pageIndex*pageBits+wordIndex*wordBits+bits.TrailingZeros64(word)))
			}
		}
		bitmap.AddMany(sequences)
	}
	return bitmap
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
