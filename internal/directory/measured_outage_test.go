package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestMemberMeasuresAShortOutageOnlyWithinOneBoot(t *testing.T) {
	t.Run("same boot", func(t *testing.T) { requireOutageMeasured(t, "first", true) })
	t.Run("reboot", func(t *testing.T) { requireOutageMeasured(t, "second", false) })
}

func requireOutageMeasured(t *testing.T, bootID string, isMeasured bool) {
	const outage = 55 * time.Second
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		member := siteA.members[0]
		startMember := func(bootID string) {
			member.options.Clock.ReadBootID = func() string { return bootID }
			siteA.startMember(member)
		}
		getCount := func() (count sitetime.Count) {
			waittest.WaitUntil(t, "the leader has a count", func() bool {
				reading, _ := siteA.client.ExchangeTime(t.Context(), sitetime.Count{})
				count = reading.Count
				return count.UnixMilli != 0
			})
			return count
		}
		getCount()
		member.stop()
		startMember("first")
		time.Sleep(2 * sitetime.SaveInterval)
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		siteA.stopDirectory()
		siteB.stopDirectory()
		time.Sleep(outage)
		startMember(bootID)
		lag := time.Since(time.UnixMilli(getCount().UnixMilli))
		require.Equal(t, isMeasured, lag < sitetime.Tolerance, "lag %s", lag)
	})
}
