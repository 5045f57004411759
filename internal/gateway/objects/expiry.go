package objects

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

// MaxTTL bounds Content.TTL.
const MaxTTL = 10 * 366 * 24 * time.Hour

var (
	// ErrClockUnconfirmed refuses a request for an expiring object.
	ErrClockUnconfirmed = errors.New("the other machines have not confirmed this gateway's clock")
	// ErrExpiredDuringUpload ends an upload whose parts took longer than its TTL.
	ErrExpiredDuringUpload = errors.New("the object expired before its upload ended")
)

// ExpiryClock checks the gateway's wall clock against the times of both sites. It is safe for concurrent use.
type ExpiryClock struct {
	local  clock.Clock
	latest atomic.Pointer[siteTime]
	// agreed is the last time on which the sites agreed. Once they differ or one is dark, it shows whether this site's
	// clocks have stepped.
	agreed atomic.Pointer[siteTime]
	// firstAwaitedAt is the time of the first AwaitSiteTime.
	firstAwaitedAt atomic.Pointer[time.Time]
}

// NewExpiryClock returns a clock that is unconfirmed until RecordSiteTime is called.
func NewExpiryClock(local clock.Clock) *ExpiryClock { return &ExpiryClock{local: local} }

type siteTime struct {
	// Sample outlasts an outage of either directory.
	*clock.Sample
	// peerLead is how far the other site is ahead. It is zero within protocol.ClockTolerance, and while that site is dark.
	peerLead time.Duration
}

// RecordSiteTime takes SiteUnixMilli and PeerUnixMilli of protocol.HeartbeatResponse.
func (c *ExpiryClock) RecordSiteTime(siteUnixMilli, peerUnixMilli int64) {
	if siteUnixMilli == 0 {
		return
	}
	latest := &siteTime{Sample: c.local.NewSample(time.UnixMilli(siteUnixMilli))}
	switch peerLead := time.Duration(peerUnixMilli-siteUnixMilli) * time.Millisecond; {
	case peerUnixMilli == 0:
	case peerLead.Abs() > protocol.ClockTolerance:
		latest.peerLead = peerLead
	default:
		c.agreed.Store(latest)
	}
	c.latest.Store(latest)
}

// HasSiteTime reports whether RecordSiteTime has been given a time.
func (c *ExpiryClock) HasSiteTime() bool { return c.latest.Load() != nil }

// IsContradicted reports whether GetTime fails although HasSiteTime is true.
func (c *ExpiryClock) IsContradicted() bool {
	latest := c.latest.Load()
	_, err := c.confirmTime(latest)
	return latest != nil && err != nil
}

// AwaitSiteTime returns once HasSiteTime is true, or the gateway's first heartbeat must have ended.
func (c *ExpiryClock) AwaitSiteTime() {
	const timeout, pollInterval = 2 * time.Second, 10 * time.Millisecond
	c.firstAwaitedAt.CompareAndSwap(nil, new(time.Now()))
	for !c.HasSiteTime() && time.Since(*c.firstAwaitedAt.Load()) < timeout {
		time.Sleep(pollInterval)
	}
}

// estimateTime returns the site's time, or the gateway's unconfirmed one until it has that.
func (c *ExpiryClock) estimateTime() time.Time {
	if latest := c.latest.Load(); latest != nil {
		return latest.GetTime()
	}
	return c.local.GetWallTime()
}

// GetLatestTime returns the later of the gateway's and the site's time, without confirming either.
func (c *ExpiryClock) GetLatestTime() time.Time {
	return time.UnixMilli(max(c.local.GetWallTime().UnixMilli(), c.estimateTime().UnixMilli()))
}

// GetTime returns the earlier of the gateway's and the site's time if they agree, so that no single clock hides an object.
func (c *ExpiryClock) GetTime() (time.Time, error) { return c.confirmTime(c.latest.Load()) }

func (c *ExpiryClock) confirmTime(latest *siteTime) (time.Time, error) {
	agreed, now := c.agreed.Load(), c.local.GetWallTime()
	if latest == nil || agreed == nil && latest.peerLead != 0 {
		return time.Time{}, ErrClockUnconfirmed
	}
	siteNow := latest.GetTime()
	lead := now.Sub(siteNow)
	if lead.Abs() > protocol.ClockTolerance || agreed != nil && agreed.GetStep(siteNow).Abs() > protocol.ClockTolerance {
		return time.Time{}, ErrClockUnconfirmed
	}
	return now.Add(-max(lead, 0)), nil
}

// GetRemainingLifetime returns errcode.ErrDeleted once an object with an expiry has expired.
func (c *ExpiryClock) GetRemainingLifetime(id objectid.ID) (time.Duration, error) {
	latest := c.latest.Load()
	now, err := c.confirmTime(latest)
	remaining := time.Unix(int64(id.ExpiresUnix), 0).Sub(now)
	switch {
	case err != nil || remaining > 0:
	case remaining > latest.peerLead: // NTP slews the monotonic clock too, so agreed does not show a gradual error
		err = ErrClockUnconfirmed
	default:
		err = errcode.ErrDeleted
	}
	return remaining, err
}

// IsExpired is false for a permanent object. For any other it may fail with ErrClockUnconfirmed.
func (c *ExpiryClock) IsExpired(id objectid.ID) (bool, error) {
	_, err := c.GetRemainingLifetime(id)
	if id.ExpiresUnix == 0 || errors.Is(err, errcode.ErrDeleted) {
		return id.ExpiresUnix != 0, nil
	}
	return false, err
}

// getExpiry returns the same time for all needles of an upload. The TTL counts from the first one's append.
func (u *Upload) getExpiry() (expiresUnix uint32, _ error) {
	if u.content.TTL == 0 && u.content.ExpiresUnix == 0 {
		return 0, nil
	}
	if u.content.ExpiresUnix == 0 && !u.service.awaitAgreedTime(u.ctx) {
		return 0, ErrClockUnconfirmed
	}
	now, err := u.service.ExpiryClock.GetTime()
	if err != nil {
		return 0, err
	}
	u.expiresUnix.CompareAndSwap(0, cmp.Or(u.content.ExpiresUnix, uint32(now.Add(u.content.TTL+time.Second-1).Unix())))
	if expiresUnix = u.expiresUnix.Load(); now.Unix() >= int64(expiresUnix) {
		return 0, ErrExpiredDuringUpload
	}
	return expiresUnix, nil
}

// newAppendContext ends a second after expiresUnix, unless that is zero. The directories remove an expired volume, so
// the writer would otherwise repeat the append in one new volume after another.
func (u *Upload) newAppendContext(expiresUnix uint32) (context.Context, context.CancelFunc) {
	if expiresUnix != 0 {
		if now, err := u.service.ExpiryClock.GetTime(); err == nil {
			return context.WithTimeout(u.ctx, time.Unix(int64(expiresUnix)+1, 0).Sub(now))
		}
	}
	return u.ctx, func() {}
}
