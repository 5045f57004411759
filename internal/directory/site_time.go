package directory

import (
	"cmp"
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// getSiteUnixMilli continues the site's time while its machines disagree or are too few. It is zero until they have agreed.
func (l *leader) getSiteUnixMilli() int64 {
	return cmp.Or(l.siteTime.FilterMedian(l.Clock.GetMedian(time.Now())), l.siteTime.GetUnixMilli())
}

// getExpiryUnixMilli returns the earliest of the wall clocks' median, both sites' times and the elapsed time, or zero
// if one is unknown.
func (l *leader) getExpiryUnixMilli() int64 {
	return min(l.Clock.GetUnixMilli(time.Now()), l.getSiteUnixMilli(), l.peerTime.GetUnixMilli(time.Now()), l.elapsedTime.GetUnixMilli())
}

func (l *leader) getElapsedTime(context.Context, protocol.Empty) (int64, error) {
	l.elapsedTime.InitializeTime()
	return l.elapsedTime.GetUnixMilli(), nil
}

// getClockStep returns how far the median of the wall clocks is ahead of the site's time.
func (l *leader) getClockStep() time.Duration {
	medianUnixMilli, machineCount := l.Clock.GetMedian(time.Now())
	if siteUnixMilli := l.siteTime.FilterMedian(medianUnixMilli, machineCount); siteUnixMilli != 0 {
		return time.Duration(medianUnixMilli-siteUnixMilli) * time.Millisecond
	}
	return 0
}

func (d *Directory) getSteadyTime(context.Context, protocol.Empty) (int64, error) {
	unixMilli := d.siteTime.GetUnixMilli()
	if unixMilli == 0 {
		return 0, errcode.Errorf(errcode.Unavailable, "this member has no time of its site")
	}
	return unixMilli, nil
}

func (d *Directory) getTimeConfirmation(context.Context, protocol.Empty) (bool, error) {
	isConfirmed, isKnown := d.siteTime.GetConfirmation()
	if !isKnown {
		return false, errcode.Errorf(errcode.Unavailable, "this member has not inherited the confirmation of its site's time")
	}
	return isConfirmed, nil
}
