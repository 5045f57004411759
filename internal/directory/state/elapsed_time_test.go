package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

func TestScanKeepsTheAgeOfADeleteFromAGap(t *testing.T) {
	const gap = 240 * time.Hour
	for _, isConfirmed := range []bool{false, true} {
		_, survivor := statetest.NewPair(t)
		wallTime := survivor.Now.Add(gap)
		survivor.MustApply(state.RecordTime{Count: sitetime.Count{UnixMilli: survivor.Now.UnixMilli()}, OpenGap: gap})
		survivor.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 1}}))
		if isConfirmed {
			survivor.MustApply(state.RecordTime{Count: sitetime.Count{UnixMilli: wallTime.UnixMilli(), Certainty: sitetime.Exact}})
		}
		rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
		survivor.SendScan(rebuilt, 1<<20)
		deleteUnix, err := rebuilt.GetLatestDeleteUnix(1)
		require.NoError(t, err)
		require.Equal(t, wallTime.Unix(), deleteUnix, "confirmed: %t", isConfirmed)
	}
}

func TestSealThatVersion4BackdatedIsStillListed(t *testing.T) {
	const gap = 3 * time.Hour
	machine, peer := statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version4), statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version4)
	peer.SendScan(machine, 1<<20)
	wallTime, id := machine.Now.Add(gap), cluster.NewVolumeID(peer.MustGetMeta().Incarnation, 1)
	machine.MustApply(state.RecordTime{Count: sitetime.Count{UnixMilli: machine.Now.UnixMilli()}, OpenGap: gap})
	machine.MustApply(state.ImportSyncRecords{Sender: peer.MustGetMeta().GetIdentity(), WallUnix: wallTime.Unix(), SyncRecords: metadata.SyncRecords{
		Volumes: []metadata.VolumeSyncRecord{{Volume: cluster.Volume{ID: id, CreatedUnix: wallTime.Unix()}, Sealed: true, FinalLength: 1}},
	}})
	require.Equal(t, machine.Now.Unix(), machine.MustGetVolume(id).SealedUnix)
	listSince := func(start time.Time) []cluster.VolumeID {
		ids, _, err := machine.ListWrittenVolumeIDs(protocol.Period{StartUnix: start.Unix(), EndUnix: start.Add(gap).Unix()}, 0, 10, 10)
		require.NoError(t, err)
		return ids
	}
	require.Len(t, listSince(wallTime), 1, "while the gap is open")
	for _, command := range []state.Command{
		state.RecordTime{Count: sitetime.Count{UnixMilli: wallTime.UnixMilli(), Certainty: sitetime.Exact}},
		state.RaiseClusterVersion{Version: cluster.Version5},
		state.RecordTime{Count: sitetime.Count{UnixMilli: wallTime.Add(gap).UnixMilli(), Certainty: sitetime.Exact}},
	} {
		machine.MustApply(command)
		require.Len(t, listSince(wallTime), 1, "after %T", command)
		require.Empty(t, listSince(wallTime.Add(time.Minute)), "after %T", command)
	}
	require.Equal(t, wallTime.Unix()+60, machine.MustGetMeta().CorrectBackdating(wallTime.Unix()+60), "a date from after the commit")
}
