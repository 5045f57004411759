package services

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestScrubWaitsDuringAPeakForATenthOfItsPeriod(t *testing.T) {
	const period = 3 * time.Second
	c := newTestCluster(t)
	c.generateRecords(3, 1000)
	c.addReplica(siteA)
	c.config.ScrubPeriod = units.Duration(period)
	holder := c.addNodes(siteA, 1)[0]
	holder.store.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{IsAtPeak: true})
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, holder)))
	builtAt := holder.getShard().BuiltAt
	waittest.WaitUntil(t, "the shard is scrubbed", func() bool { return holder.readCounter("haystore_scrub_bytes_total", "") > 0 })
	require.GreaterOrEqual(t, time.Since(builtAt), period+period/10-time.Millisecond)
}
