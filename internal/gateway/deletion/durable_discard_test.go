package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// The orphan file is lost with the gateway's machine, so its sync does not replace the commit.
func TestDurableDiscardCommitsTheTombstoneAlthoughTheFileIsSynced(t *testing.T) {
	f := newFixture(t)
	f.LoadOrphans(vfs.NewMemory(), "/")
	f.startLoop(f.mirrorOrphans)
	f.startLoop(f.sendBatches) // nothing sends the queue
	go f.DiscardNeedlesDurably(t.Context(), sampleOrphans...)
	require.Equal(t, sampleOrphans, f.receiveCall().needles)
}

func TestDiscardOutlastsAnOutageAndTheLossOfTheGateway(t *testing.T) {
	f := newFixture(t)
	f.DiscardNeedlesDurably(t.Context(), sampleOrphans...) // nothing reaches the directory
	replacement := NewBatcher(f.directory, f.link, f.logger)
	replacement.LoadOrphans(vfs.NewMemory(), "/")
	knownbug.ExpectFailure(t, "hedge-duplicate-outlives-delete", func(t require.TestingT) {
		require.True(t, len(f.calls) > 0 || len(replacement.orphans) > 0, "neither the directory nor a gateway will delete the duplicate")
	})
}

func TestCopyLinkWaitsForTheDirectory(t *testing.T) {
	f, memory := newFixture(t), vfs.NewMemory()
	f.LoadOrphans(memory, "/")
	f.startLoop(f.Run)
	f.LinkCopies(t.Context(), sampleOrphans[0], objectid.ID{Needle: sampleOrphans[1], MediaCode: 1}) // gets no answer
	f.receiveCall()
	repeat := f.receiveCall()
	restarted := NewBatcher(f.directory, f.link, f.logger)
	restarted.LoadOrphans(memory.CloneAfterPowerLoss(0, 0), "/")
	require.Len(t, restarted.copyLinks, 1)
	pending, err := restarted.ListOrphanVolumes(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, []cluster.VolumeID{sampleOrphans[0].Volume}, pending.Volumes)
	repeat.answer <- nil
}
