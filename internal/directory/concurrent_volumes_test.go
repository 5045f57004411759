package directory_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestStepOfTheLeadersClockHidesNoConcurrentVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		var offset atomic.Int64
		site.stopDirectory()
		site.members[0].options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		site.startMembers(site.members)
		listConcurrent := func(id cluster.VolumeID) []cluster.VolumeID {
			return mustCall(site, protocol.ListConcurrentVolumes, id).Volumes
		}
		offset.Store(int64(-15 * time.Minute))
		first := site.nodes[0].writeVolume().ID
		offset.Store(0)
		var later []cluster.VolumeID
		for range 17 {
			later = append(later, site.nodes[0].writeVolume().ID)
		}
		site.invalidateVolumeLinks()
		require.Subset(t, listConcurrent(first), later)
		require.Contains(t, listConcurrent(later[0]), first)
	})
}

// invalidateVolumeLinks allocates a volume without a StoredWriter, as cluster version 3 did. The earlier volumes then count as unlinked.
func (s *testSite) invalidateVolumeLinks() {
	s.nodes[0].allocateOneVolume(protocol.AllocateVolumeRequest{WriterNode: s.nodes[0].node.Name})
}
