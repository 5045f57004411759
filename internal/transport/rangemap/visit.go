package rangemap

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/protocol"
)

// VisitRanges calls visit with owner keys of interval, at most maxConcurrency at a time, until the bounds that it returns
// cover all of them. It relies only on those bounds, so an outdated map omits no key.
func (m *Map[State]) VisitRanges(ctx context.Context, interval protocol.RangeBounds, maxConcurrency int,
	visit func(ctx context.Context, key []byte) (protocol.RangeBounds, error),
) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(maxConcurrency)
	for hasMore := true; hasMore; {
		part, guess := interval, m.LocateGroup(ctx, interval.FirstKey).Bounds.End
		if hasMore = len(guess) > 0 && interval.CanSplitAt(guess); hasMore {
			part.End, interval.FirstKey = guess, guess
		}
		visits.Go(func() error {
			for key := part.FirstKey; ; {
				bounds, err := visit(ctx, key)
				if key = bounds.End; err != nil || len(key) == 0 || !part.ContainsKey(key) {
					return err
				}
			}
		})
	}
	return visits.Wait()
}

// GetCachedEnd returns the End of the last entry.
func (m *Map[State]) GetCachedEnd() []byte {
	groups := *m.groups.Load()
	return groups[len(groups)-1].Bounds.End
}

// GuessBounds lets VisitRanges continue after a range that has not answered. The result has key.
func (m *Map[State]) GuessBounds(key []byte) protocol.RangeBounds {
	if bounds := m.FindGroup(key).Bounds; bounds.ContainsKey(key) {
		return bounds
	}
	return protocol.RangeBounds{FirstKey: key}
}
