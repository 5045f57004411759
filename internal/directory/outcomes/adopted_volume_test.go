package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestNeedlesOfAnAdoptedVolumeCountAsUnacknowledged(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sealVolume(0, 0)
		f.volume++
		f.gateway.Process = 0 // as in the record of a node that never registered
		f.peer.AddStore("b-0", 1, 1)
		report := metadata.ShardReport{Info: cluster.ShardInfo{Volume: f.volume, Shard: 2, Salt: 9}, End: 3}
		f.peer.MustApply(state.ReportShards{Process: 1, Disk: 1, Shards: []metadata.ShardReport{report}})
		f.peer.SendOutbox(f.local)
		require.Contains(t, f.listUnsettled().Blocker, "still unread")

		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.Equal(t, []cluster.Sequence{0, 1, 2}, f.listRecordedSequences())
		require.Zero(t, f.listUnsettled())
	})
}
