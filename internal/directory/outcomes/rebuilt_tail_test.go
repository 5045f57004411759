package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRebuiltDirectoryRecordsEveryNeedleBeyondTheSettledCount(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(3, metadata.UploadOrigin{})
		f.local.SendOutbox(f.peer)
		f.local = statetest.NewMachine(t, cluster.SiteA, 3)
		f.peer.SendScan(f.local, 1<<20)
		f.gateway.Process++
		f.sealVolume(4+maxRestoredTail, 0)
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.Contains(t, f.listRecordedSequences(), cluster.Sequence(3))
	})
}
