package reader

import (
	"time"

	"github.com/mipic/haystore/internal/clock"
)

const (
	popularitySlots  = 1 << 13
	popularityWindow = 2 * time.Second
	// A read scores its share of the needle, out of wholeReadScore, and at least minReadScore. A needle is thus
	// admitted on its third whole read within a window, or after 32 small ranges, and never by one download.
	wholeReadScore = 16
	minReadScore   = 1
	admissionScore = 2 * wholeReadScore
)

// popularity finds the needles that are worth caching, in fixed memory. Needles that share a slot evict each
// other, which only delays an admission. The zero value is ready to use.
type popularity [popularitySlots]struct {
	fingerprint uint32
	window      uint16
	score       uint16
}

// recordRead reports whether the needle was already popular before this read.
func (p *popularity) recordRead(query Query, now clock.Instant) bool {
	hash := hashNeedle(query.Needle)
	slot := &p[hash%popularitySlots]
	fingerprint, window := uint32(hash>>32), uint16(time.Duration(now)/popularityWindow)
	if slot.fingerprint != fingerprint || slot.window != window {
		slot.fingerprint, slot.window, slot.score = fingerprint, window, 0
	}
	if slot.score >= admissionScore {
		slot.score = 0 // a needle that fails to enter or stay in the cache has to qualify again
		return true
	}
	score := minReadScore
	if query.WithContent {
		score = max(score, wholeReadScore*(query.Content.Length+1)/(query.Layout.ContentLength+1))
	}
	slot.score += uint16(score)
	return false
}
