package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// The orphan file is lost with the gateway's machine, so its sync does not replace the commit.
func TestDurableDiscardCommitsTheTombstoneAlthoughTheFileIsSynced(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.LoadOrphans(vfs.NewMemory(), "/")
		f.startLoop(f.mirrorOrphans)
		f.startLoop(f.sendOrdinaryBatches) // nothing sends the queue
		go f.DiscardNeedlesDurably(t.Context(), sampleOrphans...)
		require.Equal(t, sampleOrphans, f.receiveCall().needles)
	})
}
