package state_test

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

var updateFormat = flag.Bool("update", false, "rewrite testdata/format.txt")

var allCommands = []state.Command{
	state.Initialize{}, state.RegisterNode{}, state.SetHealth{}, state.SetDraining{}, state.RemoveNode{},
	state.ReportShards{Shards: make([]metadata.ShardReport, 1), Lost: make([]state.DiskShardKey, 1)},
	state.AcknowledgeRemovals{Orders: make([]metadata.ShardAddress, 1)}, state.CreateVolume{},
	state.SealVolume{Fenced: make([]state.FencedShard, 1)}, state.NewDeleteNeedles(make([]cluster.NeedleKey, 1)),
	state.ImportSyncRecords{Page: &metadata.ScanPage{}}, state.TrimOutbox{}, state.StartJob{}, state.CommitJob{}, state.AbortJob{}, state.TrimVolume{},
}

func diagnoseValue(value []byte) string {
	if text, err := cbor.Diagnose(value); err == nil {
		return text
	}
	return hex.EncodeToString(value)
}

// Field names are part of the format, so renaming one, even in the cluster or rpc package, needs a new version.
func TestFormatIsPinned(t *testing.T) {
	var dump strings.Builder
	for _, command := range allCommands {
		entry, err := state.EncodeCommand(command, time.Unix(1, 0))
		require.NoError(t, err)
		fmt.Fprintf(&dump, "command %d %s\n", entry[0], diagnoseValue(entry[1:]))
	}
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.MustApply(newSeal(id, 10))
	f.siteA.MustApply(f.startMove(id))
	f.startMove(id)
	fragment := cluster.ShardInfo{Volume: id, Shard: 99, Salt: 7, Form: cluster.DataFragment, Fragment: 1, Stripe: cluster.Stripe{ID: 9}}
	f.restartStore(1, 11, metadata.ShardReport{Info: fragment, DroppedCount: 1, Damaged: true})
	f.siteA.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id, Sequence: 4}}))
	iterator, err := f.siteA.Reader.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fmt.Fprintf(&dump, "%c %x %s\n", iterator.Key()[0], iterator.Key()[1:], diagnoseValue(iterator.Value()))
	}
	require.NoError(t, iterator.Close())

	if *updateFormat {
		require.NoError(t, os.WriteFile("testdata/format.txt", []byte(dump.String()), 0o644))
	}
	expected, err := os.ReadFile("testdata/format.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), dump.String())
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	machine := statetest.NewMachine(t, cluster.SiteA, 1)
	batch := machine.Reader.(*pebble.DB).NewIndexedBatch()
	defer batch.Close()
	entry, err := state.EncodeCommand(state.TrimOutbox{}, time.Time{})
	require.NoError(t, err)
	_, _, err = state.ApplyCommand(batch, append([]byte{byte(cluster.NewestVersion + 1)}, entry[1:]...))
	require.ErrorContains(t, err, "command: cluster version")

	future, err := cbor.Marshal(state.Meta{ClusterVersion: cluster.NewestVersion + 1})
	require.NoError(t, err)
	require.NoError(t, batch.Set([]byte("m"), future, nil))
	_, _, err = state.ApplyCommand(batch, entry)
	require.ErrorContains(t, err, "directory state: cluster version")
}

func FuzzApplyCommand(f *testing.F) {
	for _, command := range allCommands {
		entry, err := state.EncodeCommand(command, time.Time{})
		require.NoError(f, err)
		f.Add(entry)
	}
	machine, _ := statetest.NewPair(f)
	machine.AddStore("one", 1, 1)
	machine.MustApply(state.CreateVolume{})
	f.Fuzz(func(_ *testing.T, entry []byte) {
		batch := machine.Reader.(*pebble.DB).NewIndexedBatch()
		defer batch.Close()
		_, _, _ = state.ApplyCommand(batch, entry)
	})
}

// A bitmap that passes validation must never stop a member.
func FuzzValidateTombstones(f *testing.F) {
	f.Add(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: 1}, {Sequence: 2}, {Sequence: 3}, {Sequence: 1 << 20}}).Tombstones[0].Bitmap)
	machine, _ := statetest.NewPair(f)
	machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: 2}}))
	f.Fuzz(func(t *testing.T, bitmap []byte) {
		sets := []metadata.TombstoneSet{{Bitmap: bitmap}}
		if state.ValidateTombstones(sets) != nil {
			return
		}
		batch := machine.Reader.(*pebble.DB).NewIndexedBatch()
		defer batch.Close()
		entry, err := state.EncodeCommand(state.DeleteNeedles{Tombstones: sets}, time.Time{})
		require.NoError(t, err)
		_, _, err = state.ApplyCommand(batch, entry)
		require.NoError(t, err)
		tombstones, err := state.View{Reader: batch}.GetTombstones(0, 0)
		require.NoError(t, err)
		require.NotEmpty(t, metadata.EncodeBitmap(tombstones))
		require.True(t, tombstones.Contains(2))
	})
}
