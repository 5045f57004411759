package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestImportDoesNotRestartTheTrash(t *testing.T) {
	_, survivor := statetest.NewPair(t)
	id := survivor.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterProcess: 1}}).Volume
	survivor.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(2))})
	for sequence := range cluster.Sequence(2) {
		survivor.Now = survivor.Now.Add(24 * time.Hour)
		survivor.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id, Sequence: sequence}}))
	}
	survivor.MustApply(state.ReviseVolume{Volume: id, Revision: survivor.MustGetVolume(id).Revision, Empty: true})

	rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
	rebuilt.Now = survivor.Now.Add(time.Hour)
	survivor.SendScan(rebuilt, 1<<20)
	_, trash, err := rebuilt.GetTrash(id, survivor.Now.Unix(), math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, trash.ToArray())
	require.True(t, rebuilt.MustGetVolume(id).Empty)
}
