package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestJobThatWaitsBehindAdvancingJobsDoesNotFail(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 3)
		site.awaitVolume(site.nodes[0].writeVolume().ID, "replicated")
		for _, node := range site.nodes {
			node.editLocked(func() { node.hasAdvancingJobs = true })
		}
		endJob := site.startBlockedDrain(protocol.DrainNodeRequest{Name: "a-0", Draining: true})
		time.Sleep(10*time.Minute + 10*time.Second) // virtual, and longer than the stall timeout
		require.Zero(t, site.getStatus().Jobs.FailedCount)
		endJob(nil)
	})
}
