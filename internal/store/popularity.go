package store

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	popularitySlotCount = 1 << 13
	// A range is hot while its count of reads, which halves with each popularityWindow, is hotReadCount. One download
	// reads no range twice.
	popularityWindow = 2 * time.Second
	hotReadCount     = 8
)

var popularitySeed = maphash.MakeSeed()

// popularity finds the needles that gateways should cache, in fixed memory. A slot holds a fingerprint (32 bits), a
// window (16) and a count (16). A collision or a lost update only delays the result. The zero value is ready to use.
type popularity [popularitySlotCount]atomic.Uint64

func (p *popularity) recordRead(request protocol.ReadRequest, now clock.Instant) (isHot bool) {
	if request.Length == 0 {
		return false
	}
	hash := maphash.Comparable(popularitySeed, protocol.ReadRequest{Needle: request.Needle, Offset: request.Offset})
	slot, window := &p[hash%popularitySlotCount], uint16(time.Duration(now)/popularityWindow)
	previous := slot.Load()
	count, age := uint16(previous), window-uint16(previous>>16)
	switch {
	case previous>>32 != hash>>32 || age > 1:
		count = 0
	case age == 1:
		count /= 2
	}
	count = min(count+1, 2*hotReadCount)
	slot.Store(hash>>32<<32 | uint64(window)<<16 | uint64(count))
	return count >= hotReadCount
}

// RecordRemoteRead counts a read by another node before it starts, and reports whether that node should cache the
// needle. It fails if request.RefuseIfHot applies.
func (s *Store) RecordRemoteRead(request protocol.ReadRequest) (isHot bool, err error) {
	if isHot = s.popularity.recordRead(request, s.clock.Now()); isHot && request.RefuseIfHot {
		return false, errcode.ErrHot
	}
	return isHot, nil
}
