package deletion

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

var errRefusedLink = errcode.Errorf(errcode.Invalid, "injected refusal")

func TestCopyLinkIsCommittedAndLoggedOrFails(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, loggedCount := newFixture(t), 0
		f.LogCopyLinks = func(links []metadata.CopyLink) { loggedCount += len(links) }
		for _, answer := range []error{errRefusedLink, nil} {
			go func() { f.receiveCall().answer <- answer }()
			err := f.CommitCopies(t.Context(), sampleOrphans[0], objectid.ID{Needle: sampleOrphans[1], MediaCode: 1})
			require.Equal(t, answer == nil, err == nil, "error: %v", err)
		}
		require.Equal(t, 1, loggedCount)
	})
}

func TestLinksThatVersion3HadQueuedAreCommitted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, memory := newFixture(t), vfs.NewMemory()
		encoded, err := cbor.Marshal([]metadata.CopyLink{{Object: sampleOrphans[0], CopyID: "copy"}})
		require.NoError(t, err)
		checksum := needle.UpdateChecksum(computeOrphanSalt(f.directory.Client.GetIdentity().Cluster), encoded)
		require.NoError(t, vfs.WriteFileAtomically(memory, "/links", endian.AppendUint32(encoded, checksum)))
		f.LoadOrphans(memory, "/")
		f.startLoop(f.Run)
		f.receiveCall().answer <- errRefusedLink
		repeat := f.receiveCall()
		pending, err := f.ListOrphanVolumes(t.Context(), protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, []cluster.VolumeID{sampleOrphans[0].Volume}, pending.Volumes)
		repeat.answer <- nil
		waittest.WaitUntil(t, "the file is removed", func() bool {
			_, err := vfs.ReadFile(memory, "/links")
			return errors.Is(err, fs.ErrNotExist)
		})
	})
}
