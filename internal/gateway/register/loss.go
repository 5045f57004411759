package register

import (
	"errors"
	"time"
)

// maxLossLead bounds how far a loss may be ahead of the clock. A later one was dated by a wrong clock, and would
// otherwise block its registers until that time.
const maxLossLead = 24 * time.Hour

// ErrMayBeLost means that a register cannot be told from one whose value was lost with its holders' logs.
var ErrMayBeLost = errors.New("a majority of the register's holders have lost their logs since its earliest possible use")

// CheckLoss returns ErrMayBeLost if the last operation may have missed a change that was made at or after sinceUnix.
func (r *Register) CheckLoss(sinceUnix int64, now time.Time) error {
	if lossUnix := r.Holders.LossUnix; lossUnix != 0 && sinceUnix < lossUnix && lossUnix < now.Add(maxLossLead).Unix() {
		return ErrMayBeLost
	}
	return nil
}
