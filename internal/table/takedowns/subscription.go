package takedowns

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// callTimeout is what a call may take, besides protocol.TakedownPoll.
	callTimeout = 2 * time.Second
	retryDelay  = 200 * time.Millisecond
)

var hashSeed = maphash.MakeSeed()

// Subscription keeps a hash of each needle in the directory's takedown log, under a lease. It is a filter: the directory
// decides on the needles that match, and on all needles while there is no lease.
type Subscription struct {
	// Endpoint is this process's, whose directory member answers until cluster version 6 is committed.
	Endpoint          cluster.Endpoint
	Directory         *rpc.DirectoryClient
	GetClusterVersion func() cluster.Version
	Clock             clock.Clock

	// leaseEnd is nil until all pages have arrived.
	leaseEnd atomic.Pointer[clock.Instant]
	mutex    sync.RWMutex
	hashes   roaring.Bitmap
}

func hashNeedle(key cluster.NeedleKey) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

// Run follows the log until ctx ends.
func (s *Subscription) Run(ctx context.Context) {
	for cursor := (metadata.Cursor{}); ctx.Err() == nil; {
		if s.GetClusterVersion() < cluster.Version6 || s.fetchPage(ctx, &cursor) != nil { // a request without a lease reports the failure
			wakeup.Sleep(ctx, retryDelay)
		}
	}
}

func (s *Subscription) fetchPage(ctx context.Context, cursor *metadata.Cursor) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.TakedownPoll+callTimeout)
	defer cancel()
	sentAt := s.Clock.Now()
	page, err := rpc.CallDirectory(ctx, s.Directory, protocol.FollowTakedowns, protocol.FollowTakedownsRequest{Subscriber: s.Endpoint.Address, Cursor: *cursor})
	if err != nil {
		return err
	}
	added := roaring.New()
	for _, set := range page.Needles {
		sequences := roaring.New()
		if err := sequences.UnmarshalBinary(set.Bitmap); err != nil {
			return err
		}
		for sequence := range roaring.Values(sequences) {
			added.Add(hashNeedle(cluster.NeedleKey{Volume: set.Volume, Sequence: cluster.Sequence(sequence)}))
		}
	}
	s.mutex.Lock()
	s.hashes.Or(added)
	s.mutex.Unlock()
	if *cursor = page.Cursor; !page.HasMore {
		s.leaseEnd.Store(new(sentAt.Add(protocol.TakedownLease)))
	}
	return nil
}

// HasLease reports whether MatchesNeedle covers every takedown that has been acknowledged.
func (s *Subscription) HasLease() bool {
	end := s.leaseEnd.Load()
	return end != nil && s.Clock.Now() < *end
}

// MatchesNeedle reports whether key may be in the log.
func (s *Subscription) MatchesNeedle(key cluster.NeedleKey) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hashes.Contains(hashNeedle(key))
}

// SelectTakenDown takes needles that only a takedown deletes.
func (s *Subscription) SelectTakenDown(ctx context.Context, needles []cluster.NeedleKey) ([]cluster.NeedleKey, error) {
	if len(needles) > 0 && s.HasLease() {
		needles = slices.DeleteFunc(slices.Clone(needles), func(key cluster.NeedleKey) bool { return !s.MatchesNeedle(key) })
	}
	if len(needles) == 0 {
		return nil, nil
	}
	return s.FindDeletedNeedles(ctx, needles)
}

// FindDeletedNeedles calls protocol.FindDeletedNeedles. Its errors are retryable.
func (s *Subscription) FindDeletedNeedles(ctx context.Context, needles []cluster.NeedleKey) (deleted []cluster.NeedleKey, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if s.GetClusterVersion() < cluster.Version6 {
		deleted, err = rpc.Call(ctx, s.Directory.Client, s.Endpoint, protocol.FindDeletedNeedles, needles)
	} else {
		deleted, err = rpc.CallDirectory(ctx, s.Directory, protocol.FindDeletedNeedles, needles)
	}
	if err != nil {
		return nil, errcode.Errorf(errcode.Unavailable, "ask the directory for takedowns: %v", err)
	}
	return deleted, nil
}
