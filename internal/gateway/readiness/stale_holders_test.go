package readiness

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func (ringRoutes) ListNodes() (records []*metadata.NodeRecord) {
	for index := range sampleSize {
		node := newNode(cluster.SiteA, index)
		node.Disks = make([]cluster.DiskID, 1)
		records = append(records, &metadata.NodeRecord{Node: node, Health: cluster.Healthy})
	}
	return records
}

// singleVolumeRoutes has only one of the volumes of ringRoutes.
type singleVolumeRoutes struct {
	ringRoutes
	volume cluster.VolumeID
}

func (r singleVolumeRoutes) RefillSample([]cluster.VolumeID, int) []cluster.VolumeID {
	return []cluster.VolumeID{r.volume}
}

func TestDeadHoldersWithHealthyRecordsAreNoIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		current.Store(&conditions{silentCount: 2})
		monitor := newMonitor(&current)
		monitor.Routes = singleVolumeRoutes{volume: 0}
		go monitor.Run(t.Context())
		time.Sleep(2 * isolationTimeout)
		require.NoError(t, monitor.CheckIsolation())
		require.Empty(t, monitor.GetReadProblem())
	})
}

func TestIsolationIsDetectedIfTheOwnStoreHoldsEveryVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownIndex = sampleSize - 1
		var current atomic.Pointer[conditions]
		current.Store(&conditions{silentCount: ownIndex})
		monitor := newMonitor(&current)
		monitor.Routes, monitor.Endpoint = singleVolumeRoutes{volume: ownIndex - 1}, newNode(cluster.SiteA, ownIndex).Endpoint
		go monitor.Run(t.Context())
		time.Sleep(2 * isolationTimeout)
		require.EqualError(t, monitor.CheckIsolation(), isolationProblem)
		require.Empty(t, monitor.GetReadProblem())
	})
}

func TestIsolationIsDetectedIfTheOwnStoreIsTheFirstHolderOfEveryVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownIndex = sampleSize - 1
		var current atomic.Pointer[conditions]
		current.Store(&conditions{silentCount: ownIndex})
		monitor := newMonitor(&current)
		monitor.Routes, monitor.Endpoint = singleVolumeRoutes{volume: ownIndex}, newNode(cluster.SiteA, ownIndex).Endpoint
		go monitor.Run(t.Context())
		time.Sleep(2 * isolationTimeout)
		require.EqualError(t, monitor.CheckIsolation(), isolationProblem)
		require.True(t, monitor.IsHealthy())

		current.Store(&conditions{})
		time.Sleep(3 * probeInterval)
		require.NoError(t, monitor.CheckIsolation())
	})
}
