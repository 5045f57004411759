package objects

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/clock"
)

// MaxTTL bounds Content.TTL.
const MaxTTL = 10 * 366 * 24 * time.Hour

var (
	// ErrClockUnconfirmed refuses a request for an expiring object.
	ErrClockUnconfirmed = sitetime.ErrUnconfirmed
	// ErrExpiredDuringUpload ends an upload whose parts took longer than its TTL.
	ErrExpiredDuringUpload = errors.New("the object expired before its upload ended")
)

// ExpiryClock applies a sitetime.Clock to objects.
type ExpiryClock struct {
	sitetime.Clock
	// firstAwaitedAt is the time of the first AwaitSiteTime.
	firstAwaitedAt atomic.Pointer[time.Time]
}

// NewExpiryClock returns a clock that is unconfirmed until a leader has given it a time.
func NewExpiryClock(local clock.Clock) *ExpiryClock {
	return &ExpiryClock{Clock: sitetime.Clock{Local: local}}
}

// GetRemainingLifetime returns errcode.ErrDeleted once an object with an expiry has expired.
func (c *ExpiryClock) GetRemainingLifetime(id objectid.ID) (time.Duration, error) {
	now, err := c.GetTime()
	remaining := time.Unix(int64(id.ExpiresUnix), 0).Sub(now)
	if err == nil && remaining <= 0 {
		err = cmp.Or[error](c.ConfirmExpiry(int64(id.ExpiresUnix)), errcode.ErrDeleted)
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
