package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestVersion2LogIsCompleteOnlyAfterARebuildUnderVersion2(t *testing.T) {
	const rebuiltUnix = int64(1000)
	for name, testCase := range map[string]struct {
		version2RebuiltUnix *int64
		expectedLossUnix    int64
	}{
		"rebuild before the commit":         {new(rebuiltUnix), earliestUnix},
		"rebuild after the commit":          {nil, rebuiltUnix},
		"old directory before that rebuild": {new(int64(0)), rebuiltUnix},
	} {
		t.Run(name, func(t *testing.T) {
			disk, follower := vfs.NewMemory(), LayoutFollower{Table: NewTable(1<<20, time.Now(), nil)}
			require.NoError(t, vfs.WriteFileAtomically(disk, testLogPath, nil))
			defer openTestLog(follower.Table, disk)()
			follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version2, RebuiltUnix: testCase.version2RebuiltUnix})
			follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version3, RebuiltUnix: new(rebuiltUnix)})
			require.Equal(t, testCase.expectedLossUnix, follower.Table.GetReport().GetLossUnix(rebuiltUnix))
		})
	}
}

// startOnVersion2Log returns the follower of a restarted node whose log has a value of epoch 0.
func startOnVersion2Log(t *testing.T, disk *vfs.Memory) (_ *LayoutFollower, closeLog func()) {
	table := NewTable(1<<20, time.Now(), nil)
	require.NoError(t, vfs.WriteFileAtomically(disk, testLogPath, nil))
	closeLog = openTestLog(table, disk)
	_, err := table.applyRequest(protocol.RegisterRequest{Key: protocol.RegisterKey{1}, Ballot: firstBallot, Value: []byte("value"), Lifetime: time.Hour})
	require.NoError(t, err)
	table.SuspendEpoch0()
	return &LayoutFollower{Table: table}, closeLog
}

func TestVersion2LogIsUsedOnlyAfterACurrentDirectoryConfirmsVersion2(t *testing.T) {
	for name, response := range map[string]protocol.HeartbeatResponse{
		"confirmed":                    {ClusterVersion: cluster.Version2},
		"marks are unchecked":          {ClusterVersion: cluster.Version2, ExpectsVersion3: true},
		"leader of version 2 is stuck": {ClusterVersion: cluster.Version2, Site: protocol.SiteCondition{UploadProblem: "not imported"}},
		"rollback is not committed":    {ClusterVersion: cluster.Version3, RebuiltUnix: new(int64(0))},
	} {
		follower, closeLog := startOnVersion2Log(t, vfs.NewMemory())
		follower.HandleHeartbeat(protocol.HeartbeatRequest{}, response)
		closeLog()
		require.Equal(t, name != "confirmed", follower.Table.IsEpoch0Suspended(), name)
		require.Equal(t, name != "confirmed", follower.Table.GetReport().CompleteSinceUnix == 0, name)
	}
}

func TestRolledBackVersion2LogReportsTheLossOfEpoch0(t *testing.T) {
	disk, now := vfs.NewMemory(), time.Now()
	follower, closeLog := startOnVersion2Log(t, disk)
	layout := registerlayout.PlanLayout(nil, map[string]registerlayout.Node{"0": {Node: cluster.Node{Name: "0"}, LogID: 1}}, 1)
	registerlayout.RecordSiteLoss(layout, now.Unix())
	follower.Table.SetLayout(layout)
	closeLog()
	restarted := NewTable(1<<20, now, nil)
	defer openTestLog(restarted, disk)()
	for _, table := range []*Table{follower.Table, restarted} {
		require.ErrorIs(t, table.CheckEpoch0Loss(now.Unix()-1, now), ErrMayBeLost)
		require.NoError(t, table.CheckEpoch0Loss(now.Unix(), now))
	}
}

func TestEndOfVersion2OutlastsARestart(t *testing.T) {
	disk, committed := vfs.NewMemory(), protocol.HeartbeatResponse{ClusterVersion: cluster.Version3}
	follower, closeLog := startOnVersion2Log(t, disk)
	require.False(t, follower.Table.WasUpgradedWithin(time.Hour))
	follower.HandleHeartbeat(protocol.HeartbeatRequest{}, committed)
	closeLog()
	for range 2 { // the second process loads a snapshot
		restarted := NewTable(1<<20, time.Now(), nil)
		openTestLog(restarted, disk)()
		require.True(t, restarted.WasUpgradedWithin(time.Hour))
		require.False(t, restarted.WasUpgradedWithin(0))
	}
	newNode := LayoutFollower{Table: NewTable(1<<20, time.Now(), nil)}
	newNode.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version2, ExpectsVersion3: true})
	newNode.HandleHeartbeat(protocol.HeartbeatRequest{}, committed)
	require.False(t, newNode.Table.WasUpgradedWithin(time.Hour))
}
