package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/latency/memory"
)

func TestPreloadedSegmentsAreReadOnceAndReleasedInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	require.NoError(t, p.PreloadSegments(time.Hour))
	require.EqualValues(t, 4, f.stores[0].diskReadCount.Load())
	p.readUntil(manifest.PartSize)
	require.EqualValues(t, 4, f.stores[0].diskReadCount.Load())
	require.Less(t, f.getUsed("clip_read_memory"), 2*memory.SegmentSize)
}

func TestPreloadTakesNoContendedMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	f.occupyReadMemory()
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	usedBytes := f.getUsed("clip_read_memory")
	require.NoError(t, p.PreloadSegments(time.Hour))
	require.Equal(t, usedBytes, f.getUsed("clip_read_memory"))
	p.readUntil(manifest.PartSize)
}

func TestPreloadLeavesSlowSegmentsToTheDownload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	f.stores[0].isCold.Store(true)
	f.stores[0].pause.setClosed(true)
	require.NoError(t, p.PreloadSegments(10*time.Millisecond))
	require.EqualValues(t, 1, f.stores[0].diskReadCount.Load())
	f.stores[0].pause.setClosed(false)
	p.readUntil(manifest.PartSize)
}
