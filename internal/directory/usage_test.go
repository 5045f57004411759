package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// The last object of smallTenant is live, but its writer reports it as unacknowledged, as if a repeat had returned its ID.
func TestUsageOfASmallTenantIsCorrectOrMarkedInaccurate(t *testing.T) {
	const smallTenant, smallCount, totalCount = 1, 10, 1000
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(totalCount, totalCount, totalCount, totalCount)
		acknowledged := metadata.UsageCounters{{}: {ObjectCount: totalCount - smallCount}, {Tenant: smallTenant}: {ObjectCount: smallCount - 1}}
		unacknowledged := objectid.ID{Needle: cluster.NeedleKey{Volume: volume.ID, Sequence: totalCount - 1}, MediaCode: 1, Tenant: smallTenant}
		ranges := []metadata.UsageRange{{End: totalCount, Counters: acknowledged.ListCounters()}}
		mustCall(site, protocol.ReportOutcomes, protocol.OutcomeReport{
			Writer:  volume.WriterProcess,
			Counts:  []metadata.SettledCount{{Volume: volume.ID, NeedleCount: totalCount, Usage: ranges}},
			Needles: []metadata.UnacknowledgedNeedle{{ID: unacknowledged.FormatUnsigned()}},
		})
		var usage metadata.ClusterUsage
		waittest.WaitUntil(t, "the published usage includes the report", func() bool {
			usage = mustCall(site, protocol.ListTenants, protocol.Empty{}).Usage
			return usage.SumByTenant()[smallTenant].ObjectCount > 0
		})
		knownbug.ExpectFailure(t, "small-tenant-usage-is-wrong", func(t require.TestingT) {
			if usage[site.site].IsAccurate {
				require.EqualValues(t, smallCount, usage.SumByTenant()[smallTenant].ObjectCount)
			}
		})
	})
}
