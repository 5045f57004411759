package store

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
)

const maxBadNeedles = 1024

// badNeedleQueue holds each needle at most once, so that a popular bad needle does not displace the others.
type badNeedleQueue struct {
	keys chan cluster.NeedleKey
	// queued is the set of the keys in the channel.
	queued sync.Map
}

// tryPush drops key if the queue is full. The next read or scrub finds the needle again.
func (q *badNeedleQueue) tryPush(key cluster.NeedleKey) {
	if _, isQueued := q.queued.LoadOrStore(key, nil); isQueued {
		return
	}
	select {
	case q.keys <- key:
	default:
		q.queued.Delete(key)
	}
}

func (q *badNeedleQueue) awaitPush(ctx context.Context, key cluster.NeedleKey) {
	if _, isQueued := q.queued.LoadOrStore(key, nil); isQueued {
		return
	}
	select {
	case q.keys <- key:
	case <-ctx.Done():
		q.queued.Delete(key)
	}
}

// ReportBadNeedle implements protocol.LocalStore.
func (s *Store) ReportBadNeedle(key cluster.NeedleKey) {
	if s.catalog.findVolume(key.Volume) != nil {
		if s.cache != nil {
			s.cache.RemoveRecord(key)
		}
		s.metrics.badNeedles.Inc()
		s.badNeedles.tryPush(key)
	}
}

// TakeBadNeedle waits for a needle that a reader or a recovery found bad. The caller verifies and repairs it.
func (s *Store) TakeBadNeedle(ctx context.Context) (cluster.NeedleKey, error) {
	select {
	case key := <-s.badNeedles.keys:
		s.badNeedles.queued.Delete(key)
		return key, nil
	case <-ctx.Done():
		return cluster.NeedleKey{}, context.Cause(ctx)
	}
}
