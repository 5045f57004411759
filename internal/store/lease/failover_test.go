//go:build !race

package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestLeaseOutlastsARestartOfTheDirectoryWhileTheOtherSiteIsDark(t *testing.T) {
	for seed := range uint64(200) {
		s := newSimulation(seed, nil)
		s.runFor(time.Duration(1+seed%8)*time.Second, func() {})
		s.setSiteSilent(cluster.SiteB, true)
		readyAt := s.now.Add(time.Duration(10+seed%15) * time.Second)
		updateMembers := func() {
			for index := range simulatedMemberCount {
				s.sites[cluster.SiteA].members[index].isDown = s.now < readyAt
			}
		}
		updateMembers()
		s.runFor(time.Minute, func() {
			updateMembers()
			require.True(t, s.areAllVolumesLeased(), "seed %d", seed)
		})
	}
}
