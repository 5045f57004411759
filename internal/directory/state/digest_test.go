package state_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func newMachineWithTombstones(t testing.TB, volumeCount int) *statetest.Machine {
	machine, _ := statetest.NewPair(t)
	for volume := range cluster.VolumeID(volumeCount) {
		machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: volume, Sequence: 1}}))
	}
	return machine
}

func hashAllRanges(machine *statetest.Machine) (digests []state.Digest) {
	machine.Observe = func(changes state.Changes) { digests = append(digests, *changes.Digest) }
	for command := (state.HashRange{MaxBytes: 200}); len(digests) == 0 || command.Start != nil; command.Start = digests[len(digests)-1].Next {
		machine.MustApply(command)
	}
	return digests
}

func TestHashesCoverEveryKeyOfTheStateAndNoneOfRaft(t *testing.T) {
	machine := newMachineWithTombstones(t, 20)
	database := machine.Reader.(*pebble.DB)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	require.NoError(t, database.Set([]byte("\x00identity"), []byte("member"), nil))
	expected := hashAllRanges(newMachineWithTombstones(t, 20))
	require.Greater(t, len(expected), 3)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		require.Equal(t, expected, hashAllRanges(machine))
		require.NoError(t, database.Delete(iterator.Key(), nil))
		require.NotEqual(t, expected, hashAllRanges(machine), "key %x", iterator.Key())
		require.NoError(t, database.Set(iterator.Key(), iterator.Value(), nil))
	}
}

func BenchmarkHashRange(b *testing.B) {
	machine := newMachineWithTombstones(b, 5000)
	require.NoError(b, machine.Reader.(*pebble.DB).Flush())
	for b.Loop() {
		machine.MustApply(state.HashRange{MaxBytes: 128 << 10})
	}
}
