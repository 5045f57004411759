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

// CheckLoss returns ErrMayBeLost or ErrRefillPending if the last operation may have missed a change that was made at or
// after sinceUnix.
func (r *Register) CheckLoss(sinceUnix int64, now time.Time) error {
	isAffectedBy := func(lossUnix int64) bool {
		return lossUnix != 0 && sinceUnix < lossUnix && lossUnix < now.Add(maxLossLead).Unix()
	}
	switch {
	case isAffectedBy(r.Holders.LossUnix) && (!r.Holders.IsSiteLoss || !r.WasUnusedAtSiteLoss):
		return ErrMayBeLost
	case isAffectedBy(r.restart.getUnix(now)):
		return ErrRefillPending
	}
	return nil
}

// GetPriorLossUnix returns the time of the losses and restarts that precede the last operation. It returns
// ErrRefillPending while the layout has yet to date a restart, which would then seem to follow a change made now.
func (r *Register) GetPriorLossUnix() (int64, error) {
	if !r.restart.reportedAt.IsZero() {
		return 0, ErrRefillPending
	}
	return max(r.Holders.LossUnix, r.Holders.RestartUnix), nil
}
