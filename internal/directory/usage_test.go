package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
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
			return usage.SumByTenant()[smallTenant].ObjectCount > 0 && usage[site.site.GetPeer()].IsKnown
		})
		require.False(t, usage.IsAccurateFor(smallTenant))
		require.True(t, usage.IsAccurateFor(cluster.DefaultTenant))
	})
}

// objectUsage is that of the one object in the tests below.
var objectUsage = []metadata.UsageCounter{{Usage: metadata.Usage{ObjectCount: 1, ByteCount: 10}}}

func (s *testSite) reportOneObject() {
	volume := s.nodes[0].openVolume(1, 1, 1, 1)
	count := metadata.SettledCount{Volume: volume.ID, NeedleCount: 1, Usage: []metadata.UsageRange{{End: 1, Counters: objectUsage}}}
	mustCall(s, protocol.ReportOutcomes, protocol.OutcomeReport{Writer: volume.WriterProcess, Counts: []metadata.SettledCount{count}})
}

func (s *testSite) hasUsage(expectedCount int64, isAccurate bool) bool {
	response, err := callSite(s, protocol.ListTenants, protocol.Empty{})
	return err == nil && response.Usage.SumByTenant()[cluster.DefaultTenant].ObjectCount == expectedCount && response.Usage.IsAccurateFor(cluster.DefaultTenant) == isAccurate
}

func (s *testSite) awaitAccurateUsage(expectedCount int64) {
	s.t.Helper()
	waittest.WaitUntil(s.t, "the usage is published", func() bool { return s.hasUsage(expectedCount, true) })
}

// newUnsettledUsage has one object behind the unfinished needle 0.
func newUnsettledUsage(volume cluster.VolumeID) []protocol.UnsettledUsage {
	return []protocol.UnsettledUsage{{Start: cluster.NeedleKey{Volume: volume, Sequence: 1}, Counters: objectUsage}}
}

func TestUnsettledUsageIsSkippedAfterTheHeadersAreCounted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(2, 2, 2, 2)
		fromHeaders := metadata.SettledCount{Volume: volume.ID, NeedleCount: 2, IsFromHeaders: true, Usage: []metadata.UsageRange{{End: 2, Counters: objectUsage}}}
		mustCall(site, protocol.ReportOutcomes, protocol.OutcomeReport{Writer: volume.WriterProcess, Counts: []metadata.SettledCount{fromHeaders}})
		site.awaitAccurateUsage(1)
		mustCall(site, protocol.ReportOutcomes, protocol.OutcomeReport{Writer: volume.WriterProcess, Counts: []metadata.SettledCount{{Volume: volume.ID}}, UnsettledUsage: newUnsettledUsage(volume.ID)})
		time.Sleep(12 * time.Second)
		require.True(t, site.hasUsage(1, true))
	})
}

func TestUnsettledUsageCountsOnce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(2, 2, 2, 2)
		report := protocol.OutcomeReport{Writer: volume.WriterProcess, Counts: []metadata.SettledCount{{Volume: volume.ID}}, UnsettledUsage: newUnsettledUsage(volume.ID)}
		mustCall(site, protocol.ReportOutcomes, report)
		site.awaitAccurateUsage(1)
		report.UnsettledUsage, report.Counts[0].NeedleCount, report.Counts[0].Usage = nil, 2, []metadata.UsageRange{{End: 2, Counters: objectUsage}}
		mustCall(site, protocol.ReportOutcomes, report)
		time.Sleep(6 * time.Second)
		require.True(t, site.hasUsage(1, true))
	})
}

func TestUsageIsAnEstimateWhileTheOtherDirectoryIsDown(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteB.reportOneObject()
		siteA.awaitAccurateUsage(1)
		siteB.stopDirectory()
		time.Sleep(45 * time.Second)
		require.True(t, siteA.hasUsage(1, false))
		siteB.startMembers(siteB.members)
		siteA.awaitAccurateUsage(1)
	})
}

func TestRestoreKeepsTheUsageAsAnEstimate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteA.reportOneObject()
		siteB.reportOneObject()
		siteA.awaitAccurateUsage(2)
		siteA.saveBackup()()
		time.Sleep(30 * time.Second)
		require.True(t, siteA.hasUsage(2, false))
		require.True(t, siteB.hasUsage(2, false))
	})
}
