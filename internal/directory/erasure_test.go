package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestGaugeFollowsTheOldestUnerasedDelete(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		readAge := func() float64 {
			families, err := site.findLeader().registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == "haystore_directory_oldest_unerased_delete_age_seconds" {
					return family.GetMetric()[0].GetGauge().GetValue()
				}
			}
			return -1
		}
		id := site.nodes[0].writeVolume().ID
		site.awaitVolume(id, "replicated")
		site.deleteRange(id, 0, 1)
		waittest.WaitUntil(t, "the age rises", func() bool { return readAge() > 0 })
		site.runOperation(protocol.OperationCompact)
		require.Zero(t, readAge())
	})
}
