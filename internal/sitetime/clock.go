package sitetime

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/sys/clock"
)

var (
	// ErrUnconfirmed refuses a request whose answer depends on the time.
	ErrUnconfirmed = errors.New("the other machines have not confirmed this gateway's clock")
	// ErrInGap is the ErrUnconfirmed for an expiry that only the wall clocks have passed.
	ErrInGap = fmt.Errorf(`%w: the expiry has passed by the wall clocks, but not by the elapsed time; see "haystore admin confirm-time"`, ErrUnconfirmed)
)

// Clock checks a node's wall clock against its leader's readings. It is safe for concurrent use.
type Clock struct {
	Local clock.Clock

	latest   atomic.Pointer[siteTime]
	isAgreed atomic.Bool
	// mutex guards witness, which continues the count through an outage of the directory.
	mutex   sync.Mutex
	witness counter
	// countReadAt, unless zero, is when the pending heartbeat was begun.
	countReadAt time.Time
}

type siteTime struct {
	// Sample outlasts an outage of either directory.
	*clock.Sample
	// gap is how far Sample is ahead of Reading.ExpiredUnixMilli.
	gap time.Duration
	// wallLead is how far the site's wall time is ahead of Sample.
	wallLead   time.Duration
	isDisputed bool
}

// FollowLeader takes a leader's answer.
func (c *Clock) FollowLeader(reading Reading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var roundTrip time.Duration
	if !c.countReadAt.IsZero() { // the leader may have taken the count of this heartbeat, which is that old
		roundTrip, c.countReadAt = time.Since(c.countReadAt), time.Time{}
	}
	if c.witness.followLeader(c.Local, reading, roundTrip); reading.SiteUnixMilli == 0 {
		if latest := c.latest.Load(); latest != nil && getLead(reading.Count.UnixMilli, latest.GetTime().UnixMilli()) > Tolerance {
			c.latest.Store(&siteTime{Sample: c.witness.sample, isDisputed: true}) // the earlier time came from slow wall clocks
		}
		return
	}
	c.latest.Store(&siteTime{
		Sample: c.Local.NewSample(time.UnixMilli(reading.SiteUnixMilli)),
		gap:    getLead(reading.SiteUnixMilli, reading.ExpiredUnixMilli), isDisputed: reading.IsDisputed(),
		wallLead: time.Duration(max(reading.WallUnixMilli-reading.SiteUnixMilli, 0)) * time.Millisecond,
	})
	c.isAgreed.CompareAndSwap(false, isNear(reading.SiteUnixMilli, reading.PeerUnixMilli))
}

// GetCount returns the count for a heartbeat.
func (c *Clock) GetCount() Count {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countReadAt = time.Now()
	return c.witness.getCount()
}

// PeekCount returns the count for any other purpose than a heartbeat.
func (c *Clock) PeekCount() Count {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.witness.getCount()
}

// HasSiteTime reports whether a leader has given a time.
func (c *Clock) HasSiteTime() bool { return c.latest.Load() != nil }

// HasAgreedTime reports whether a leader has given a time on which both sites agree.
func (c *Clock) HasAgreedTime() bool { return c.isAgreed.Load() }

// IsContradicted reports whether GetTime fails although HasSiteTime is true.
func (c *Clock) IsContradicted() bool {
	latest := c.latest.Load()
	_, err := c.confirmTime(latest)
	return latest != nil && err != nil
}

// GetCorrectedTime returns the node's time, or the site's if they differ by more than Tolerance.
func (c *Clock) GetCorrectedTime() time.Time {
	now, siteNow := c.Local.GetWallTime(), c.EstimateTime()
	if now.Sub(siteNow).Abs() > Tolerance {
		return siteNow
	}
	return now
}

// GetUploadTime is GetCorrectedTime, but keeps a node's time that is ahead together with the site's wall time. The site's
// time is then the elapsed time, which "admin confirm-time" may yet advance.
func (c *Clock) GetUploadTime() time.Time {
	now := c.Local.GetWallTime()
	if latest := c.latest.Load(); latest != nil && now.Sub(latest.GetTime().Add(latest.wallLead)).Abs() <= Tolerance {
		return now
	}
	return c.GetCorrectedTime()
}

// EstimateTime returns the site's time, or the node's unconfirmed one until it has that.
func (c *Clock) EstimateTime() time.Time {
	if latest := c.latest.Load(); latest != nil {
		return latest.GetTime()
	}
	return c.Local.GetWallTime()
}

// GetLatestTime returns the later of the node's and the site's time, without confirming either.
func (c *Clock) GetLatestTime() time.Time {
	return time.UnixMilli(max(c.Local.GetWallTime().UnixMilli(), c.EstimateTime().UnixMilli()))
}

// GetTime returns the earlier of the node's and the site's time if they agree, so that no single clock hides an object.
func (c *Clock) GetTime() (time.Time, error) { return c.confirmTime(c.latest.Load()) }

func (c *Clock) confirmTime(latest *siteTime) (time.Time, error) {
	if latest == nil || latest.isDisputed {
		return time.Time{}, ErrUnconfirmed
	}
	now := c.Local.GetWallTime()
	lead := now.Sub(latest.GetTime())
	if lead.Abs() > Tolerance {
		return time.Time{}, ErrUnconfirmed
	}
	return now.Add(-max(lead, 0)), nil
}

// GetElapsedTime returns GetTime, or the elapsed time if that is earlier. Whatever expires by it has expired.
func (c *Clock) GetElapsedTime() (time.Time, error) {
	latest := c.latest.Load()
	now, err := c.confirmTime(latest)
	if err != nil {
		return now, err
	}
	return now.Add(min(latest.GetTime().Sub(now)-latest.gap, 0)), nil
}

// ConfirmExpiry takes an expiry that GetTime has passed, and returns ErrInGap unless the elapsed time has passed it too.
func (c *Clock) ConfirmExpiry(expiresUnix int64) error {
	latest := c.latest.Load()
	remaining := time.Unix(expiresUnix, 0).Sub(latest.GetTime().Add(-latest.gap))
	// Without a gap, the remainder is the error of a reading, unless one has just corrected the site's time.
	if remaining > Tolerance || remaining > 0 && latest.gap > 0 {
		return ErrInGap
	}
	return nil
}
