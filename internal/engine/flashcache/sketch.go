package flashcache

import (
	"hash/maphash"
	"math/bits"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	counterBits     = 4
	maxReadCount    = 1<<counterBits - 1
	countersPerWord = 64 / counterBits
	// countersPerKey are incremented, and the sketch has countersPerRead for each read between two halvings.
	countersPerKey  = 4
	countersPerRead = 6
	minSketchWords  = 64
)

var sketchSeed = maphash.MakeSeed()

// sketch is a count-min sketch with conservative updates. It never underestimates a count below maxReadCount.
type sketch []uint64

func newSketch(readCount int) sketch {
	return make(sketch, max(readCount*countersPerRead/countersPerWord, minSketchWords))
}

// incrementCount returns the new estimate.
func (s sketch) incrementCount(key cluster.NeedleKey) uint8 {
	hash := maphash.Comparable(sketchSeed, key)
	var counters [countersPerKey]uint64
	getCount := func(counter uint64) uint64 {
		return s[counter/countersPerWord] >> (counter % countersPerWord * counterBits) & maxReadCount
	}
	lowestCount := uint64(maxReadCount - 1)
	for index := range counters {
		counters[index], _ = bits.Mul64(hash+uint64(index)*bits.RotateLeft64(hash, 32), uint64(len(s))*countersPerWord)
		lowestCount = min(lowestCount, getCount(counters[index]))
	}
	for _, counter := range counters {
		if getCount(counter) == lowestCount {
			s[counter/countersPerWord] += 1 << (counter % countersPerWord * counterBits)
		}
	}
	return uint8(lowestCount + 1)
}

func (s sketch) halveCounts() {
	for index := range s {
		s[index] = s[index] >> 1 & 0x7777_7777_7777_7777
	}
}
