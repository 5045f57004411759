package register

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// firstLayoutTimeout is ample for a new cluster to commit version 3 and the first layouts of both sites.
const firstLayoutTimeout = 10 * time.Second

// SuspendEpoch0 makes a starting gateway wait for a layout, unless a heartbeat shows that the cluster takes uploads
// under version 2. In epoch 0, a new cluster could not settle duplicates, a rebuilt site would ignore its absent holders,
// and a site that was rolled back to version 2 would miss its later values.
func (t *Table) SuspendEpoch0() { t.isEpoch0Suspended.Store(t.GetLayout() == nil) }

// IsEpoch0Suspended reports whether the gateway must not choose the holders of epoch 0.
func (t *Table) IsEpoch0Suspended() bool { return t.isEpoch0Suspended.Load() }

// IsFirstLayoutDue reports whether a request that has found no holders since start should keep waiting for them.
func (t *Table) IsFirstLayoutDue(start time.Time) bool {
	expectedAt := t.layoutExpectedAt.Load()
	return expectedAt != nil && max(time.Since(*expectedAt), time.Since(start)) < firstLayoutTimeout
}

// updateEpoch0Suspension takes the heartbeats up to the first one with cluster version 3.
func (t *Table) updateEpoch0Suspension(response protocol.HeartbeatResponse) {
	if response.ClusterVersion < cluster.Version3 && !response.ExpectsVersion3 && response.Site.UploadProblem == "" {
		t.isEpoch0Suspended.Store(false)
		t.isVersion2Confirmed.Store(true)
	} else if t.IsEpoch0Suspended() {
		t.layoutExpectedAt.Store(new(time.Now()))
	}
}
