package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// The shard of the returning holder alone has the trash, and would keep any older deleted bytes for as long.
func TestTrashOfASurplusShardIsCopiedByOneRewrite(t *testing.T) {
	for name, isCopied := range map[string]bool{"copied": true, "unreadable": false} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				config := newTestConfig()
				config.TrashRetention = units.Duration(time.Hour)
				site, _ := startCluster(t, config, 1, 2)
				site.awaitNewestVersion()
				volume, holder := site.nodes[0].writeVolume().ID, site.nodes[1]
				site.deleteRange(volume, 0, 1)
				site.awaitVolume(volume, "replicated")
				site.addNode()
				for _, node := range site.nodes {
					node.editLocked(func() {
						node.lacksFirstNeedle = func(generation uint32) bool { return generation == 1 || generation > 1 && !isCopied }
					})
				}
				holder.stop()
				waittest.WaitUntil(t, "the volume is repaired", func() bool { return site.getLatestGeneration(volume) == 1 })
				site.awaitVolume(volume, "replicated")
				holder.startProcess()
				waittest.WaitUntil(t, "the volume is rewritten", func() bool { return site.getLatestGeneration(volume) > 1 })
				if isCopied {
					site.awaitVolume(volume, "replicated")
				} else {
					expectedCount := holder.candidateInspectionCount.Load() + 4
					waittest.WaitUntil(t, "further removals were attempted", func() bool { return holder.candidateInspectionCount.Load() >= expectedCount })
				}
				require.EqualValues(t, 2, site.getLatestGeneration(volume))
			})
		})
	}
}

func (s *testSite) getLatestGeneration(volume cluster.VolumeID) (latest uint32) {
	for _, file := range s.listFiles(volume) {
		latest = max(latest, file.Info.Generation)
	}
	return latest
}
