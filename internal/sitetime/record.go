package sitetime

import (
	"cmp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// SaveInterval is how often a leader commits its count. An outage of all processes loses up to that much.
	SaveInterval = 10 * time.Second
	// maxUnsavedLead is how far a count may be ahead of the record without having jumped.
	maxUnsavedLead = SaveInterval + Tolerance
	// maxRestartGap is how far a record may be behind after an outage of MaxShortGap.
	maxRestartGap = MaxShortGap + maxUnsavedLead
	// firstDateUnixMilli follows the placeholders of undated tombstones, 0 and 1 s. Those are never trash.
	firstDateUnixMilli = 2000
	// maxJumpCount bounds Record.Jumps. Merging the oldest only prolongs the trash retention.
	maxJumpCount = 8
)

// Record is the part of the elapsed time that Raft holds.
type Record struct {
	Count Count `cbor:"Count"`
	// FirstDeleteUnixMilli is the earliest date of a tombstone that was committed while Count was unknown.
	FirstDeleteUnixMilli int64 `cbor:"FirstDelete,omitempty"`
	// OpenGap is how far the site's time was ahead of Count.
	OpenGap time.Duration `cbor:"OpenGap,omitempty"`
	// Jumps is in ascending order.
	Jumps []Jump `cbor:"Jumps,omitempty"`
	// Anchor follows the reading of Count.
	Anchor Anchor `cbor:"Anchor,omitzero" since:"5"`
}

// Anchor is an instant of the leader's machine, with which a later process of the same boot measures an outage.
type Anchor struct {
	BootID  string        `cbor:"BootID"`
	Instant clock.Instant `cbor:"Instant"`
}

// NewAnchor returns the present instant, or zero if local has no boot ID.
func NewAnchor(local clock.Clock) Anchor {
	if bootID := local.GetBootID(); bootID != "" {
		return Anchor{BootID: bootID, Instant: local.Now()}
	}
	return Anchor{}
}

// getPresentCount adds to Count the age of Anchor, if local shows that to be at most maxRestartGap.
func (r Record) getPresentCount(local clock.Clock) Count {
	now := NewAnchor(local)
	if age := now.Instant.Sub(r.Anchor.Instant); now.BootID != "" && now.BootID == r.Anchor.BootID && age > 0 && age <= maxRestartGap {
		r.Count.UnixMilli += age.Milliseconds()
	}
	return r.Count
}

// Jump is an advance of the count that the site's directory has not counted. Earlier tombstones may have been dated
// too early by that much, so it does not count towards their trash retention.
type Jump struct {
	FromUnixMilli int64 `cbor:"From"`
	ToUnixMilli   int64 `cbor:"To"`
}

// IsStale reports whether a leader should commit count.
func (r Record) IsStale(count Count) bool {
	return count.UnixMilli != 0 && (count.Generation != r.Count.Generation || count.Certainty != r.Count.Certainty ||
		getLead(count.UnixMilli, r.Count.UnixMilli).Abs() >= SaveInterval)
}

// AddCount returns the record after the commit of count.
func (r Record) AddCount(count Count) Record {
	next := Record{Count: count}
	for _, jump := range r.Jumps {
		// After a step back, a jump may lie in the future.
		if jump.ToUnixMilli = min(jump.ToUnixMilli, count.UnixMilli); jump.FromUnixMilli < jump.ToUnixMilli {
			next.Jumps = append(next.Jumps, jump)
		}
	}
	if from := cmp.Or(r.Count.UnixMilli, r.FirstDeleteUnixMilli); from != 0 && getLead(count.UnixMilli, from) > maxUnsavedLead {
		next.Jumps = append(next.Jumps, Jump{from, count.UnixMilli})
	}
	if len(next.Jumps) > maxJumpCount {
		next.Jumps[1].FromUnixMilli -= next.Jumps[0].ToUnixMilli - next.Jumps[0].FromUnixMilli
		next.Jumps = next.Jumps[1:]
	}
	return next
}

// AddDelete returns the record after the commit of a tombstone.
func (r Record) AddDelete(dateUnixMilli int64) Record {
	if r.Count.UnixMilli == 0 {
		r.FirstDeleteUnixMilli = min(cmp.Or(r.FirstDeleteUnixMilli, dateUnixMilli), dateUnixMilli)
	}
	return r
}

// GetDeleteUnixMilli returns the date of a new tombstone: the elapsed time, or the latest known time until that is committed.
func (r Record) GetDeleteUnixMilli(reading Reading, wallTime time.Time) int64 {
	if r.Count.UnixMilli == 0 {
		return max(reading.Count.UnixMilli, cmp.Or(max(reading.SiteUnixMilli, reading.PeerUnixMilli), wallTime.UnixMilli()))
	}
	return max(reading.Count.UnixMilli, r.Count.UnixMilli)
}

// ExportDeleteUnix converts a tombstone's date for a backup or another directory, which lack Jumps: the result has the
// same remaining retention without them, also after OpenGap is closed.
func (r Record) ExportDeleteUnix(deleteUnix int64) int64 {
	date := 1000 * deleteUnix
	if date < firstDateUnixMilli {
		return deleteUnix
	}
	for _, jump := range r.Jumps {
		if date < jump.ToUnixMilli {
			date += jump.ToUnixMilli - jump.FromUnixMilli
		}
	}
	return time.UnixMilli(date).Add(r.OpenGap).Unix()
}

// GetLatestWallUnix returns an upper bound of the wall time of a date that may be an elapsed time up to the next commit of Count.
func (r Record) GetLatestWallUnix(dateUnix int64) int64 {
	end := time.UnixMilli(r.Count.UnixMilli).Add(maxUnsavedLead)
	if dateUnix > end.Unix() {
		return dateUnix
	}
	return min(r.ExportDeleteUnix(dateUnix), end.Add(r.OpenGap).Unix())
}

// GetTrashStart returns the date before which tombstones have outlasted retention.
func (r Record) GetTrashStart(reading Reading, retention time.Duration) time.Time {
	now := min(reading.ExpiredUnixMilli, cmp.Or(reading.WallUnixMilli, reading.ExpiredUnixMilli))
	if committed := cmp.Or(r.Count.UnixMilli, r.FirstDeleteUnixMilli); committed != 0 && getLead(now, committed) > maxUnsavedLead {
		now = committed // until the jump is committed
	}
	start := now - retention.Milliseconds()
	for _, jump := range slices.Backward(r.Jumps) {
		if start < jump.ToUnixMilli {
			start -= jump.ToUnixMilli - jump.FromUnixMilli
		}
	}
	return time.UnixMilli(max(start, firstDateUnixMilli))
}
