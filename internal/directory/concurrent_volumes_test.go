package directory_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestStepOfTheLeadersClockHidesNoConcurrentVolume(t *testing.T) {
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
	for range 17 { // one more than maxAdjacentDistance
		later = append(later, site.nodes[0].writeVolume().ID)
	}
	searched := listConcurrent(first)
	require.Contains(t, searched, later[0])
	require.Contains(t, listConcurrent(later[0]), first)
	knownbug.ExpectFailure(t, "leader-clock-hides-duplicate", func(t require.TestingT) { require.Subset(t, searched, later) })
}
