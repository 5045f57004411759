package source

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// defaultSharedReadTimeout covers the lag of one parity holder behind the other, such as the time to save an intent.
	defaultSharedReadTimeout = 2 * time.Second
	maxSharedBytes           = 16 << 20
)

// sharedReads serves two equal requests with one disk read. Both parity holders of a purge read the same ranges in the
// same order, and the one that lags needs no seek, so it catches up. See journal/decisions/store/background-seeks.md.
type sharedReads struct {
	// SharedReadTimeout is how long a read waits for its second request.
	SharedReadTimeout time.Duration

	mutex sync.Mutex
	// offers has the reads that no second request has taken yet, and byteCount the sum of their lengths.
	offers    map[RangeRequest]*offeredRead
	byteCount int
}

type offeredRead struct {
	// data is set before done is closed, and is empty after an error. Whoever removes the offer releases it.
	data buffer.Ref
	done chan struct{}
}

func newSharedReads() *sharedReads {
	return &sharedReads{SharedReadTimeout: defaultSharedReadTimeout, offers: map[RangeRequest]*offeredRead{}}
}

// readRange calls read, unless an equal request has done so within SharedReadTimeout. The bytes are read-only.
func (s *sharedReads) readRange(ctx context.Context, request RangeRequest, read func() (buffer.Ref, error)) (buffer.Ref, error) {
	offer, isTaken := s.takeOrAddOffer(request)
	if isTaken {
		select {
		case <-offer.done:
		case <-ctx.Done():
			return buffer.Ref{}, context.Cause(ctx) // the garbage collector takes the bytes
		}
		if offer.data.Bytes != nil {
			return offer.data, nil
		}
	}
	if isTaken || offer == nil {
		return read()
	}
	defer func() {
		close(offer.done)
		time.AfterFunc(s.SharedReadTimeout, func() { s.expireOffer(request, offer) })
	}()
	data, err := read()
	if err == nil {
		offer.data = data.Retain()
	}
	return data, err
}

// takeOrAddOffer returns nil if a new offer would exceed maxSharedBytes.
func (s *sharedReads) takeOrAddOffer(request RangeRequest) (offer *offeredRead, isTaken bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offer, isTaken = s.offers[request]; isTaken {
		s.removeOfferLocked(request)
	} else if request.Length > 0 && request.Length <= maxSharedBytes-s.byteCount {
		offer = &offeredRead{done: make(chan struct{})}
		s.offers[request], s.byteCount = offer, s.byteCount+request.Length
	}
	return offer, isTaken
}

func (s *sharedReads) expireOffer(request RangeRequest, offer *offeredRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.offers[request] == offer {
		s.removeOfferLocked(request)
		offer.data.Release()
	}
}

func (s *sharedReads) removeOfferLocked(request RangeRequest) {
	delete(s.offers, request)
	s.byteCount -= request.Length
}
