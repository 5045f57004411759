package objects

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/objectid"
	"github.com/mipic/haystore/internal/rpc"
)

// MaxTTL bounds Content.TTL.
const MaxTTL = 10 * 366 * 24 * time.Hour

var (
	// ErrClockUnconfirmed refuses a request for an expiring object.
	ErrClockUnconfirmed = errors.New("the other machines of the site have not confirmed this gateway's clock")
	// ErrExpiredDuringUpload ends an upload whose parts took longer than its TTL.
	ErrExpiredDuringUpload = errors.New("the object expired before its upload ended")
)

// ExpiryClock checks the gateway's wall clock against the site's time. It is safe for concurrent use.
type ExpiryClock struct {
	local  clock.Clock
	latest atomic.Pointer[siteTime]
}

type siteTime struct {
	reported   time.Time
	receivedAt time.Time
}

// RecordSiteTime takes rpc.HeartbeatResponse.SiteUnixMilli.
func (c *ExpiryClock) RecordSiteTime(unixMilli int64) {
	if unixMilli != 0 {
		c.latest.Store(&siteTime{reported: time.UnixMilli(unixMilli), receivedAt: time.Now()})
	}
}

// HasSiteTime reports whether RecordSiteTime has been given a time.
func (c *ExpiryClock) HasSiteTime() bool { return c.latest.Load() != nil }

// GetTime returns the earlier of the two times if they agree, so that no single clock hides an object. The site's time
// advances by the monotonic clock, and so outlasts an outage of the directory.
func (c *ExpiryClock) GetTime() (time.Time, error) {
	latest, now := c.latest.Load(), c.local.GetWallTime()
	if latest == nil {
		return time.Time{}, ErrClockUnconfirmed
	}
	lead := now.Sub(latest.reported.Add(time.Since(latest.receivedAt)))
	if lead.Abs() > rpc.ClockTolerance {
		return time.Time{}, ErrClockUnconfirmed
	}
	return now.Add(-max(lead, 0)), nil
}

// GetRemainingLifetime returns rpc.ErrDeleted once an object with an expiry has expired.
func (c *ExpiryClock) GetRemainingLifetime(id objectid.ID) (time.Duration, error) {
	now, err := c.GetTime()
	remaining := time.Unix(int64(id.ExpiresUnix), 0).Sub(now)
	if err == nil && remaining <= 0 {
		err = rpc.ErrDeleted
	}
	return remaining, err
}

// IsExpired is false for a permanent object, and while the clock is unconfirmed.
func (c *ExpiryClock) IsExpired(id objectid.ID) bool {
	_, err := c.GetRemainingLifetime(id)
	return id.ExpiresUnix != 0 && errors.Is(err, rpc.ErrDeleted)
}

// getExpiry returns the same time for all needles of an upload. The TTL counts from the first one's append.
func (u *Upload) getExpiry() (expiresUnix uint32, _ error) {
	if u.content.TTL == 0 && u.content.ExpiresUnix == 0 {
		return 0, nil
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
