package deletehistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

// A backup is such a scan, and no outbox follows it.
func TestScanDuringDeletesLeavesNoHoleInTheFeed(t *testing.T) {
	f := newFeedFixture(t)
	expected := f.deleteObjects(0, 1, 0)
	for sequence := range cluster.Sequence(20) {
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: sequence}, MediaCode: 1}
		f.sites[0].MustApply(state.DeleteNeedles{CopyLinks: []metadata.CopyLink{{Object: id.Needle, CopyID: id.FormatUnsigned()}}})
	}
	f.sites[1] = statetest.NewMachine(t, cluster.SiteB, 3)
	for hasHistory := false; !hasHistory; {
		f.sites[0].SendScanPage(f.sites[1], 200)
		summary, err := f.sites[1].GetHistorySummary()
		require.NoError(t, err)
		hasHistory = summary.ByteCount > 0
	}
	f.deleteObjects(0, 1, 0)
	f.sites[0].SendScan(f.sites[1], 200)
	f.requireFeed(1, expected...)
}
