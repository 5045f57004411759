package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/gateway/objects"
)

func TestFailedPrefetchIsReadAgainAfterTheDownloadReleasesItsMemory(t *testing.T) {
	t.Parallel()
	const otherReadBytes = 4 << 20
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	stored := f.uploadObject(manifest.PartSize + 5<<20)
	setReadFailure := func(failure *errcode.Error) {
		f.stores[0].failure.Store(failure)
		f.remoteStore.failure.Store(failure)
	}
	memory := f.objects.GetReadMemory(otherReadBytes)
	require.True(t, memory.TryAcquire(otherReadBytes))
	defer memory.Release(otherReadBytes)

	// The range has three segments, and the prefetch of the second fails.
	selected := objects.Range{Start: manifest.PartSize - 1000, End: int64(len(stored.content))}
	expected := stored.content[selected.Start:]
	for name, unsentLength := range map[string]int{"all sent": 0, "rest spooled": 300} {
		t.Run(name, func(t *testing.T) {
			download, err := f.objects.OpenObject(t.Context(), stored.id, selected)
			require.NoError(t, err)
			defer download.Close()
			readBytes := func() []byte {
				pieces, err := download.ReadPieces()
				require.NoError(t, err)
				return bytes.Join(pieces, nil)
			}
			setReadFailure(&errcode.Error{Code: errcode.Unavailable, Message: "injected failure"})
			first := readBytes()
			offset := len(first) - unsentLength
			var unsent [][]byte
			if unsentLength > 0 {
				unsent = append(unsent, first[offset:])
			}
			require.True(t, download.TakeBack(unsent))
			setReadFailure(nil)
			require.Equal(t, unsentLength, f.getUsed("spool"))
			require.Equal(t, otherReadBytes, f.getUsed("clip_read_memory"))
			for offset < len(expected) {
				next := readBytes()
				require.True(t, len(next) > 0 && bytes.HasPrefix(expected[offset:], next), "content differs after offset %d", offset)
				offset += len(next)
			}
		})
	}
}
