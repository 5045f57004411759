package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestOnlyANewClusterWaitsForItsFirstLayout(t *testing.T) {
	for name, expectedEpoch := range map[string]uint64{"new": 1, "version 2": 0} {
		t.Run(name, func(t *testing.T) {
			f, table := newSlotFixture(t), register.NewTable(1<<20, time.Now(), nil)
			layout := f.options.Registers.GetLayout()
			table.SuspendEpoch0()
			f.restartWithOptions(func(options *Options) { options.FS, options.Registers = vfs.NewMemory(), table })
			heartbeat := protocol.HeartbeatResponse{ClusterVersion: cluster.Version2, ExpectsVersion3: expectedEpoch > 0}
			(&register.LayoutFollower{Table: table}).HandleHeartbeat(protocol.HeartbeatRequest{}, heartbeat)
			if heartbeat.ExpectsVersion3 {
				defer time.AfterFunc(2*time.Second, func() { table.SetLayout(layout) }).Stop() // exceeds objects.locateRetryTimeout
			}
			opened, err := f.objects.OpenRegister(t.Context(), objects.RegisterName{Site: cluster.SiteA}, time.Hour)
			require.NoError(t, err)
			require.Equal(t, expectedEpoch, opened.Holders.Epoch)
		})
	}
}

func TestWaitForTheFirstLayoutDetectsALinkOutage(t *testing.T) {
	f, table := newSlotFixture(t), register.NewTable(1<<20, time.Now(), nil)
	table.SuspendEpoch0()
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	f.restartWithOptions(func(options *Options) { options.FS, options.Registers = vfs.NewMemory(), table })
	heartbeat := protocol.HeartbeatResponse{ClusterVersion: cluster.Version2, Site: protocol.SiteCondition{UploadProblem: "link is down"}}
	(&register.LayoutFollower{Table: table}).HandleHeartbeat(protocol.HeartbeatRequest{}, heartbeat)
	start := time.Now()
	_, err := f.objects.OpenRegister(t.Context(), objects.RegisterName{Site: cluster.SiteA}, time.Hour)
	require.Error(t, err)
	require.True(t, table.IsFirstLayoutDue(start), "OpenRegister returned only after firstLayoutTimeout")
}
