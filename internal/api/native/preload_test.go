package native

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/latency/memory"
)

func TestPreloadedSegmentsAreReadOnceAndReleasedInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	require.NoError(t, p.PreloadSegments(time.Hour, false))
	require.EqualValues(t, 4, f.stores[0].diskReadCount.Load())
	p.readUntil(manifest.PartSize)
	require.EqualValues(t, 4, f.stores[0].diskReadCount.Load())
	require.Less(t, f.getUsed("clip_read_memory"), 2*memory.SegmentSize)
}

func TestPreloadOfANamedObjectFindsTheUnreadableEndOfItsLastPart(t *testing.T) {
	t.Parallel()
	const partSize = 12 << 20
	f := newFixture(t, fixtureOptions{})
	first, last := f.uploadObject(1), f.uploadObject(partSize)
	for _, store := range f.fakeWriter.stores {
		store.flipByte(last.id.Needle, partSize-1)
	}
	service := &namedobjects.Service{Objects: f.Objects}
	download, err := service.OpenContent(t.Context(), "", names.Object{IDs: []objectid.ID{first.id, last.id}}, objects.Range{Start: 1, End: 1 + partSize})
	require.NoError(t, err)
	defer download.Close()
	require.NoError(t, download.PreloadSegments(time.Hour, true))
	require.Error(t, download.PreloadSegments(time.Hour, false))
}

func TestPreloadTakesNoContendedMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	f.occupyReadMemory()
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	usedBytes := f.getUsed("clip_read_memory")
	require.NoError(t, p.PreloadSegments(time.Hour, false))
	require.Equal(t, usedBytes, f.getUsed("clip_read_memory"))
	p.readUntil(manifest.PartSize)
}

func TestPausedDownloadReturnsItsPreloadedSegmentsWithoutASpool(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.ReadMemory, config.SpoolSize = 64*units.MiB, 0 }})
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	firstSegmentBytes := f.getUsed("clip_read_memory")
	require.NoError(t, p.PreloadSegments(time.Hour, false))
	require.Greater(t, f.getUsed("clip_read_memory"), firstSegmentBytes)
	preloadedBytes := f.getUsed("clip_read_memory")
	f.occupyReadMemory()
	f.occupyReadMemory()
	otherBytes := f.getUsed("clip_read_memory") - preloadedBytes
	require.False(t, p.trySpill(0))
	require.Equal(t, firstSegmentBytes+otherBytes, f.getUsed("clip_read_memory"))
	p.readUntil(manifest.PartSize)
}

func TestPreloadLeavesSlowSegmentsToTheDownload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	p := f.openPlayer(f.uploadObject(manifest.PartSize), 0)
	f.stores[0].isCold.Store(true)
	f.stores[0].pause.setClosed(true)
	require.NoError(t, p.PreloadSegments(10*time.Millisecond, false))
	require.EqualValues(t, 1, f.stores[0].diskReadCount.Load())
	f.stores[0].pause.setClosed(false)
	p.readUntil(manifest.PartSize)
}
