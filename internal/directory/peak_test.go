package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestConversionWaitsForTheEndOfAPeakAndARepairDoesNot(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.ConvertAfter = 0
		site, _ := startCluster(t, config, 1, 8)
		setReadLatency := func(latency time.Duration) {
			for _, node := range site.nodes {
				node.editLocked(func() { node.readLatencyPerHeartbeat = latency })
			}
		}
		waittest.WaitUntil(t, "a rise of the read latency begins a peak", func() bool {
			setReadLatency(time.Microsecond)
			time.Sleep(2 * time.Second)
			setReadLatency(time.Minute)
			time.Sleep(time.Second)
			return site.getStatus().Jobs.IsYielding
		})
		id := site.nodes[0].writeVolume().ID
		site.awaitStatus("the conversion waits", func(status protocol.SiteStatus) bool {
			return status.Jobs.BacklogCounts["convert"] == 1 || !status.Jobs.IsYielding
		})
		site.nodes[0].stop()
		site.nodes[0].replaceDisk()
		site.nodes[0].startProcess()
		site.awaitStatus("a job has completed", func(status protocol.SiteStatus) bool { return status.Jobs.CompletedCount > 0 })
		// A constant load becomes the baseline after ten times the idle time.
		if stage := site.getVolume(id).Stage; site.getStatus().Jobs.IsYielding {
			require.Equal(t, "replicated", stage)
		}
		setReadLatency(time.Microsecond)
		site.awaitVolume(id, "striped")
	})
}
