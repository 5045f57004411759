package substitution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestStandbyCheckWarnsDuringTheSurvivorsResync(t *testing.T) {
	client := rpctest.NewCluster(t).NewClient(cluster.SiteB, cluster.DirectoryRole)
	listWarnings := func(resync *protocol.ResyncStatus) []string {
		coordinator := Coordinator{
			Member:       &Member{Directory: rpc.NewDirectoryClient(client, cluster.SiteB, nil)},
			DescribeSite: func() protocol.SiteStatus { return protocol.SiteStatus{Resync: resync} },
		}
		report, err := coordinator.checkStandby(t.Context(), protocol.StandbyDescription{Generation: 1})
		require.ErrorContains(t, err, "0 machines have a usable store")
		return report.Warnings
	}
	require.Empty(t, listWarnings(nil))
	warnings := listWarnings(&protocol.ResyncStatus{VolumeCount: 4})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "site b has yet to copy 4 volumes from site a")
}
