package sitetime

import (
	"time"

	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// Tolerance is how far two times may differ and still agree. It exceeds the timeout of a heartbeat.
	Tolerance = 5 * time.Second
	// MaxShortGap bounds a gap between the elapsed time and the wall clocks that closes without an operator.
	MaxShortGap = time.Minute
)

// Certainty says whether a Count may omit an outage.
type Certainty uint8

const (
	// Interrupted is a count that continues from a saved one, after an outage of unknown length.
	Interrupted Certainty = iota
	// Resumed is an interrupted count with which this site's wall clocks have since agreed.
	Resumed
	// Exact is a count with which both sites' wall clocks or an operator have agreed, and that has run ever since.
	Exact
)

// Count is a value of the elapsed time. In this package, a Unix time of zero is unknown.
type Count struct {
	// Generation rises when an operator sets the time back, so that the earlier time supersedes the later ones.
	Generation uint32    `cbor:"Generation,omitempty"`
	UnixMilli  int64     `cbor:"UnixMilli,omitempty"`
	Certainty  Certainty `cbor:"Certainty,omitempty"`
}

// supersedes ignores a lead within Tolerance, or the fastest monotonic clock would set the rate of all counts.
func (c Count) supersedes(other Count) bool {
	switch {
	case c.Generation != other.Generation:
		return c.Generation > other.Generation
	case isNear(c.UnixMilli, other.UnixMilli):
		return c.Certainty > other.Certainty
	}
	return c.UnixMilli > other.UnixMilli
}

// Reading is a leader's answer to its followers, its nodes and the other site.
type Reading struct {
	Count Count `cbor:"Count"`
	// WallUnixMilli is the median of the site's wall clocks.
	WallUnixMilli int64 `cbor:"Wall,omitempty"`
	// SiteUnixMilli is the site's time: Count, or WallUnixMilli while Count is Interrupted and earlier.
	SiteUnixMilli int64 `cbor:"Site,omitempty"`
	// PeerUnixMilli is the other site's time. It is SiteUnixMilli if that needs no further confirmation.
	PeerUnixMilli int64 `cbor:"Peer,omitempty"`
	// ExpiredUnixMilli is the time up to which objects have expired.
	ExpiredUnixMilli int64 `cbor:"Expired,omitempty"`
}

// GetGap returns how far the wall clocks are ahead of the elapsed time, or zero if they agree with it or are unknown.
func (r Reading) GetGap() time.Duration {
	if r.WallUnixMilli == 0 || isNear(r.WallUnixMilli, r.Count.UnixMilli) {
		return 0
	}
	return getLead(r.WallUnixMilli, r.Count.UnixMilli)
}

// IsDisputed reports whether the other site has a different time.
func (r Reading) IsDisputed() bool {
	return r.PeerUnixMilli != 0 && !isNear(r.SiteUnixMilli, r.PeerUnixMilli)
}

func getLead(unixMilli, otherUnixMilli int64) time.Duration {
	return time.UnixMilli(unixMilli).Sub(time.UnixMilli(otherUnixMilli))
}

// isNear reports whether both times are known and within Tolerance.
func isNear(unixMilli, otherUnixMilli int64) bool {
	return unixMilli != 0 && getLead(unixMilli, otherUnixMilli).Abs() <= Tolerance
}

// counter advances a Count by the local monotonic clock.
type counter struct {
	count Count
	// sample is nil while the count is unknown.
	sample *clock.Sample
}

func (c *counter) getCount() Count {
	count := c.count
	if c.sample != nil {
		count.UnixMilli = c.sample.GetTime().UnixMilli()
	}
	return count
}

func (c *counter) setCount(local clock.Clock, count Count) {
	c.count, c.sample = count, local.NewSample(time.UnixMilli(count.UnixMilli))
}

func (c *counter) mergeCount(local clock.Clock, count Count) {
	if count.supersedes(c.getCount()) {
		c.setCount(local, count)
	}
}

// followLeader takes a reading that is at most roundTrip old. A later count stays until the leader has taken it,
// unless the wall clocks refute it.
func (c *counter) followLeader(local clock.Clock, reading Reading, roundTrip time.Duration) {
	own, leader := c.getCount(), reading.Count
	isRefuted := leader.Certainty == Exact && reading.WallUnixMilli != 0 && getLead(own.UnixMilli, reading.WallUnixMilli) > Tolerance
	if leader.Generation != own.Generation || leader.Certainty < own.Certainty || !isRefuted && !isNear(leader.UnixMilli, own.UnixMilli) {
		c.mergeCount(local, leader)
		return
	}
	// Taking the reading as it is would lose its delay at each change of the leader.
	leader.UnixMilli = min(max(own.UnixMilli, leader.UnixMilli), leader.UnixMilli+roundTrip.Milliseconds())
	if leader != own {
		c.setCount(local, leader)
	}
}
