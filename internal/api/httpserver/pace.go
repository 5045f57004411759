package httpserver

import (
	"errors"
	"time"
)

const maxDownloadPause = time.Hour

// ErrTooSlow ends a transfer that has fallen behind the Pace.
var ErrTooSlow = errors.New("client is too slow")

// Pace is the slowest transfer of a body that the server accepts, in either direction.
type Pace struct {
	// StallTimeout is how far a transfer may fall behind MinBytesPerSecond.
	StallTimeout      time.Duration
	MinBytesPerSecond int64
}

// allowance is the time for which one transfer may still wait for its client.
type allowance struct {
	pace                    Pace
	remaining, maxRemaining time.Duration
}

// newUploadAllowance permits no pause longer than StallTimeout, since only the timeout notices a sender that has vanished.
func (p Pace) newUploadAllowance() allowance {
	return allowance{pace: p, remaining: p.StallTimeout, maxRemaining: p.StallTimeout}
}

// newDownloadAllowance lets a player pause for as long as it is ahead of MinBytesPerSecond.
func (p Pace) newDownloadAllowance() allowance {
	return allowance{pace: p, remaining: p.StallTimeout, maxRemaining: max(p.StallTimeout, maxDownloadPause)}
}

// recordTransfer accounts for byteCount bytes that took elapsed, and reports whether the transfer may go on.
func (a *allowance) recordTransfer(byteCount int, elapsed time.Duration) bool {
	earned := time.Duration(byteCount) * time.Second / time.Duration(a.pace.MinBytesPerSecond)
	a.remaining = min(a.remaining-elapsed+earned, a.maxRemaining)
	return a.remaining > 0
}
