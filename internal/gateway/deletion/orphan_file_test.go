package deletion

import (
	"encoding/hex"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/vfs"
	"github.com/mipic/haystore/internal/waittest"
)

var sampleOrphans = []cluster.NeedleKey{{Volume: 1, Sequence: 2}, {Volume: 3, Sequence: 4}, {Volume: 5, Sequence: 6}}

func TestOrphansSurviveACrashUntilTheyAreCommitted(t *testing.T) {
	f, memory := newFixture(t), vfs.NewMemory()
	listReplayed := func() []cluster.NeedleKey {
		restarted := NewBatcher(f.directory, f.link, slog.New(slog.DiscardHandler))
		restarted.LoadOrphans(memory.CloneAfterPowerLoss(0, 1), "/")
		return restarted.orphans
	}
	waitUntilReplayed := func(expected []cluster.NeedleKey) {
		waittest.WaitUntil(t, "the file has the queue", func() bool { return slices.Equal(expected, listReplayed()) })
	}
	f.LoadOrphans(memory, "/")
	f.startLoop(f.Run)
	f.DiscardNeedles(sampleOrphans[:2]...)
	call := f.receiveCall()
	f.DiscardNeedles(sampleOrphans[2])
	waitUntilReplayed(sampleOrphans)
	call.answer <- nil
	waitUntilReplayed(sampleOrphans[2:])
	f.receiveCall().answer <- nil
	waitUntilReplayed(nil)
}

func TestOrphanRecordsArePinnedAndVerifiedSingly(t *testing.T) {
	encoded := encodeOrphans(sampleOrphans, computeOrphanSalt("c1"))
	require.Equal(t, "0100000000000000020000001e0b8644", hex.EncodeToString(encoded[:orphanRecordSize]))
	require.Empty(t, parseOrphans(encoded, computeOrphanSalt("c2")))
	for bit := range 8 * orphanRecordSize {
		damaged := slices.Clone(encoded[:len(encoded)-1])
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, sampleOrphans[1:2], parseOrphans(damaged, computeOrphanSalt("c1")))
	}
}
