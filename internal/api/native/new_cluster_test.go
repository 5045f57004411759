package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestNewClusterWaitsForItsFirstLayout(t *testing.T) {
	f, table := newIdempotencyFixture(t), register.NewTable(1<<20, time.Now(), nil)
	layout := f.Registers.GetLayout()
	f.restartWithOptions(func(options *gateway.Options) { options.FS, options.Registers = vfs.NewMemory(), table })
	(&register.LayoutFollower{Table: table}).HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.OldestWritableVersion})
	defer time.AfterFunc(2*time.Second, func() { table.SetLayout(layout) }).Stop() // exceeds objects.locateRetryTimeout
	opened, err := f.Objects.OpenRegister(t.Context(), objects.RegisterName{Site: cluster.SiteA}, time.Hour)
	require.NoError(t, err)
	require.EqualValues(t, 1, opened.Holders.Epoch)
}

func TestWaitForTheFirstLayoutDetectsALinkOutage(t *testing.T) {
	f, table := newIdempotencyFixture(t), register.NewTable(1<<20, time.Now(), nil)
	f.cutsLink = true
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	f.restartWithOptions(func(options *gateway.Options) { options.FS, options.Registers = vfs.NewMemory(), table })
	heartbeat := protocol.HeartbeatResponse{ClusterVersion: cluster.OldestWritableVersion, Site: protocol.SiteCondition{UploadProblem: "link is down"}}
	(&register.LayoutFollower{Table: table}).HandleHeartbeat(protocol.HeartbeatRequest{}, heartbeat)
	start := time.Now()
	_, err := f.Objects.OpenRegister(t.Context(), objects.RegisterName{Site: cluster.SiteA}, time.Hour)
	require.Error(t, err)
	require.True(t, table.IsFirstLayoutDue(start), "OpenRegister returned only after firstLayoutTimeout")
}
