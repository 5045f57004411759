package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestGaugeCountsUnreadableVolumesInAMassFailure(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.MassFailurePercent, config.Detector.DownAfter = 30, units.Duration(time.Hour)
		site, _ := startCluster(t, config, 1, 4)
		volume := site.nodes[0].writeVolume()
		site.awaitVolume(volume.ID, "replicated")
		survivorIndex := slices.IndexFunc(site.nodes, func(node *fakeNode) bool {
			return node.disk != volume.WriteReplicas[0][0].Disk && node.disk != volume.WriteReplicas[0][1].Disk
		})
		for _, node := range slices.Delete(slices.Clone(site.nodes), survivorIndex, survivorIndex+1) {
			node.stop()
		}
		waittest.WaitUntil(t, "the gauge counts the volume", func() bool {
			families, err := site.members[0].registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				for _, metric := range family.GetMetric() {
					if family.GetName() == "haystore_directory_short_volumes" && metric.GetLabel()[0].GetValue() == "unreadable" {
						return metric.GetGauge().GetValue() == 1
					}
				}
			}
			return false
		})
	})
}
