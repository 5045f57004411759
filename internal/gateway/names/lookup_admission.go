package names

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/latency/limiter"
)

// Every request for a name begins with a lookup, so a saturated group's excess is refused there, before it has cost the
// group or a store anything. See journal/decisions/gateway/early-refusal.md.

const (
	// targetLookupDelay is far below maxHedgeDelay, beyond which each lookup is repeated at further members.
	targetLookupDelay = 50 * time.Millisecond
	minLookupLimit    = 32
)

// newLookupLimiter returns the limiter for the lookups of names that are in progress at one group.
func newLookupLimiter() *limiter.Limiter {
	return limiter.New(limiter.Options{Name: "name_lookups", TargetDelay: targetLookupDelay, GetMinLimit: func() int64 { return minLookupLimit }})
}

// admitLookup returns the limiter of the group of key, at which the caller releases one unit.
func (c *Client) admitLookup(ctx context.Context, key []byte) (*limiter.Limiter, error) {
	admitted := c.groups[c.site].FindGroup(key).State.lookupLimiter
	if admitted.TryAcquire(1) {
		return admitted, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return admitted, admitted.Acquire(ctx, 1, c.maxQueueDelay)
}

// recordLookupLatency takes the latency of the attempt that has answered. It leaves out one round trip of the link, which a
// lookup needs for a recent row, or while this site's group has no leader.
func (c *Client) recordLookupLatency(key []byte, latency time.Duration) {
	if c.getLinkRoundTrip != nil {
		latency = max(latency-c.getLinkRoundTrip(), 0)
	}
	c.groups[c.site].FindGroup(key).State.lookupLimiter.RecordDelay(latency)
}
