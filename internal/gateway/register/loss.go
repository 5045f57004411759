package register

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// maxLossLead bounds how far a loss may be ahead of the clock. A later one was dated by a wrong clock, and would
// otherwise block its registers until that time.
const maxLossLead = 24 * time.Hour

// earliestUnix precedes every rebuild, and differs from the zero value.
const earliestUnix = 1

// ErrMayBeLost means that a register cannot be told from one whose value was lost with its holders' logs.
var ErrMayBeLost = errors.New("a majority of the register's holders have lost their logs since its earliest possible use")

// CheckLoss returns ErrMayBeLost if the last operation may have missed a change that was made at or after sinceUnix.
func (r *Register) CheckLoss(sinceUnix int64, now time.Time) error {
	return checkLossTime(r.Holders.LossUnix, sinceUnix, now)
}

// CheckEpoch0Loss is Register.CheckLoss for the loss of the table's site under cluster version 2.
func (t *Table) CheckEpoch0Loss(sinceUnix int64, now time.Time) error {
	if p := t.placement.Load(); p != nil {
		return checkLossTime(min(p.siteLossUnix, t.completeSinceUnix.Load()), sinceUnix, now)
	}
	return nil
}

func checkLossTime(lossUnix, sinceUnix int64, now time.Time) error {
	if lossUnix != 0 && sinceUnix < lossUnix && lossUnix < now.Add(maxLossLead).Unix() {
		return ErrMayBeLost
	}
	return nil
}

// recordCompleteSince dates a new log under cluster version 2, when no layout can show that it has outlasted a directory.
func (t *Table) recordCompleteSince(response protocol.HeartbeatResponse) {
	if response.ClusterVersion >= cluster.Version3 || response.RebuiltUnix == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.completeSinceUnix.CompareAndSwap(0, max(*response.RebuiltUnix, earliestUnix)) {
		t.log.addRecords(t.appendCompleteSince(nil))
	}
}

// recordRebuildVersion updates Table.mayPredateVersion3. A rebuilt directory adopts the other site's cluster version
// before it sends RebuiltUnix.
func (f *LayoutFollower) recordRebuildVersion(response protocol.HeartbeatResponse) {
	if response.ClusterVersion >= cluster.Version3 {
		f.Table.mayPredateVersion3.Store(response.RebuiltUnix == nil || *response.RebuiltUnix != f.version2RebuiltUnix.Load())
	} else if response.RebuiltUnix != nil {
		f.version2RebuiltUnix.Store(*response.RebuiltUnix)
	}
}

// mayBeVersion2Copy reports whether a log without a layout may be an old copy from before the upgrade.
func (t *Table) mayBeVersion2Copy() bool { return t.mayPredateVersion3.Load() || t.IsEpoch0Suspended() }

// recordEpoch0LossLocked dates such a log by the site's loss in next, if that is the table's first layout.
func (t *Table) recordEpoch0LossLocked(next *metadata.RegisterLayout) {
	if sinceUnix := t.completeSinceUnix.Load(); sinceUnix != 0 && t.GetLayout() == nil && t.mayBeVersion2Copy() {
		t.completeSinceUnix.Store(max(sinceUnix, newPlacement(next).siteLossUnix))
		t.log.addRecords(t.appendCompleteSince(nil))
	}
}
