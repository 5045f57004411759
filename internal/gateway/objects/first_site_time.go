package objects

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// firstSiteTimeTimeout counts from the service's start, and covers a request for the other site's time.
const firstSiteTimeTimeout, firstSiteTimePollInterval = 5 * time.Second, 20 * time.Millisecond

// AwaitSiteTime returns once the gateway has the site's time, or its first heartbeat must have ended.
func (c *ExpiryClock) AwaitSiteTime() {
	const timeout = 2 * time.Second
	c.firstAwaitedAt.CompareAndSwap(nil, new(time.Now()))
	for !c.HasSiteTime() && time.Since(*c.firstAwaitedAt.Load()) < timeout {
		time.Sleep(firstSiteTimePollInterval)
	}
}

// AwaitConfirmedTime is ExpiryClock.GetTime, but lets a gateway that has just started wait for its first heartbeat.
func (s *Service) AwaitConfirmedTime(ctx context.Context) (time.Time, error) {
	for !s.ExpiryClock.HasSiteTime() && time.Since(s.startedAt) < firstSiteTimeTimeout && s.Link.GetOutage() == nil && ctx.Err() == nil {
		wakeup.Sleep(ctx, firstSiteTimePollInterval)
	}
	return s.ExpiryClock.GetTime()
}

// awaitAgreedTime reports whether the gateway has seen the sites agree. An expiry is final, so one site's time does not
// suffice. After a cut, uploads resume before a heartbeat brings the other's.
func (s *Service) awaitAgreedTime(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, firstSiteTimeTimeout)
	defer cancel()
	for !s.ExpiryClock.HasAgreedTime() && s.Link.GetOutage() == nil && ctx.Err() == nil {
		wakeup.Sleep(ctx, firstSiteTimePollInterval)
	}
	return s.ExpiryClock.HasAgreedTime()
}
