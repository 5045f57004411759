package register

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// ErrMayBeLost means that a register cannot be told from one whose value was lost with its holders' logs.
var ErrMayBeLost = errors.New("a majority of the register's holders have lost their logs since its earliest possible use")

// CheckLoss returns ErrMayBeLost or ErrRefillPending if the last operation may have missed a change that was made at or
// after sinceUnix.
func (r *Register) CheckLoss(sinceUnix int64, now time.Time) error {
	isAffectedBy := func(lossUnix int64) bool {
		return lossUnix != 0 && sinceUnix < r.correctDate(lossUnix, now)
	}
	switch {
	case isAffectedBy(r.Holders.LossUnix) && (!r.Holders.IsSiteLoss || !r.WasUnusedAtSiteLoss):
		return ErrMayBeLost
	case isAffectedBy(r.restart.recordedUnix), isAffectedBy(r.restart.getReportedUnix(now)):
		return ErrRefillPending
	}
	return nil
}

// GetPriorLossUnix returns the time of the losses and restarts that precede the last operation. It returns
// ErrRefillPending while the layout has yet to date a restart, which would then seem to follow a change made now.
func (r *Register) GetPriorLossUnix(now time.Time) (int64, error) {
	if !r.restart.reportedAt.IsZero() {
		return 0, ErrRefillPending
	}
	return max(r.correctDate(r.Holders.LossUnix, now), r.correctDate(r.Holders.RestartUnix, now)), nil
}

// correctDate replaces the time of a loss or restart that a fast clock has dated, which would block the register until
// then. It keeps a plausible time, because the leader that redated it may have had a slow clock.
func (r *Register) correctDate(lossUnix int64, now time.Time) int64 {
	if lossUnix >= now.Add(metadata.MaxEpochLead).Unix() && r.Holders.RedatedUnix != 0 {
		return r.Holders.RedatedUnix
	}
	return lossUnix
}
