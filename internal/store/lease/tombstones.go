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
	// marks has the sparse sequences from cluster.MaxNeedleCount on, for which pages would be large. It is copied on write.
	marks atomic.Pointer[roaring.Bitmap]
}

func (s *tombstoneSet) contains(sequence cluster.Sequence) bool {
	if sequence >= cluster.MaxNeedleCount {
		marks := s.marks.Load()
		return marks != nil && marks.Contains(uint32(sequence))
	}
	pages := s.pages.Load()
	if pages == nil || int(sequence/pageBits) >= len(*pages) {
		return false
	}
	page := (*pages)[sequence/pageBits].Load()
	return page != nil && page[sequence%pageBits/wordBits].Load()>>(sequence%wordBits)&1 != 0
}

func (s *tombstoneSet) addBitmap(bitmap *roaring.Bitmap) {
	if !bitmap.IsEmpty() && bitmap.Maximum() >= cluster.MaxNeedleCount {
		marks := roaring.Or(s.copyMarks(), bitmap)
		marks.RemoveRange(0, cluster.MaxNeedleCount)
		defer s.marks.Store(marks) // a mark follows the tombstones that it refers to
		bitmap = roaring.AndNot(bitmap, marks)
	}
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
	bitmap, pages := s.copyMarks(), s.pages.Load()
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

func (s *tombstoneSet) copyMarks() *roaring.Bitmap {
	if marks := s.marks.Load(); marks != nil {
		return marks.Clone()
	}
	return roaring.New()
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
