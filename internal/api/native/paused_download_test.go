package native

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/manifest"
)

func TestPausedDownloadBelowHalfOfTheMemoryYieldsToALargerRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	paused, larger := f.uploadObject(8_000_000), f.uploadObject(manifest.PartSize)
	player := f.startStalledDownload(paused)
	f.requireContent(larger)
	require.True(t, bytes.Equal(paused.content, player.readResponse().body))
}
