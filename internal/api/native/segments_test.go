package native

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// player is a download whose bytes are compared with the object's.
type player struct {
	*objects.Download
	t      testing.TB
	stored object
	offset int
}

// openPlayer opens the range from offset to the end. The test closes it.
func (f *fixture) openPlayer(stored object, offset int) *player {
	download, err := f.Objects.OpenObject(f.t.Context(), stored.id, objects.Range{Start: int64(offset), End: stored.id.Size})
	require.NoError(f.t, err)
	f.t.Cleanup(download.Close)
	return &player{download, f.t, stored, offset}
}

// readUntil returns the length of the last result of ReadPieces.
func (p *player) readUntil(offset int) (lastLength int) {
	for p.offset < offset {
		pieces, err := p.ReadPieces()
		require.NoError(p.t, err)
		next := bytes.Join(pieces, nil)
		require.True(p.t, len(next) > 0 && bytes.HasPrefix(p.stored.content[p.offset:], next), "content differs after offset %d", p.offset)
		p.offset, lastLength = p.offset+len(next), len(next)
	}
	return lastLength
}

func (p *player) trySpill(unsentLength int) bool {
	isSpilled := p.SpillToSpool(unsentLength)
	if isSpilled {
		p.offset -= unsentLength
	}
	return isSpilled
}

// occupyReadMemory takes half of the clips' part of gateway.MinReadMemory.
func (f *fixture) occupyReadMemory() {
	f.openPlayer(f.uploadObject(memory.SegmentSize), 0)
	f.openPlayer(f.uploadObject(memory.SegmentSize), 0)
}

func (f *fixture) setReadFailure(failure *errcode.Error) {
	for _, store := range f.fakeWriter.stores {
		store.failure.Store(failure)
	}
}

func TestClipOfUpToSixMebibytesTakesOneRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	for size, expectedReads := range map[int]int64{4_000_000: 1, 6 << 20: 1, 6<<20 + 1: 2, manifest.PartSize: 4} {
		f.requireContent(f.uploadObject(size, "Content-Type", "video/mp4"))
		require.Equal(t, expectedReads, f.stores[0].diskReadCount.Swap(0), "size %d", size)
	}
}

func TestPlayersOfOneClipShareOneReadAndOneSpoolFile(t *testing.T) {
	t.Parallel()
	const mediaType = "video/x-without-code"
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	f.occupyReadMemory()
	stored, otherBytes := f.uploadObject(4_000_000, "Content-Type", mediaType), f.getUsed("clip_read_memory")
	f.stores[0].diskReadCount.Store(0)
	var players []*player
	for offset := 0; offset < len(stored.content); offset += 40_000 {
		players = append(players, f.openPlayer(stored, offset))
	}
	require.Less(t, f.getUsed("clip_read_memory")-otherBytes, memory.SegmentSize)
	for _, p := range players {
		require.Equal(t, mediaType, string(p.MediaType))
		require.True(t, p.trySpill(p.readUntil(p.offset+1)-1))
	}
	require.Equal(t, otherBytes, f.getUsed("clip_read_memory"))
	require.Equal(t, len(stored.content), f.getUsed("spool"))
	for _, p := range append(players, f.openPlayer(stored, 7)) {
		p.readUntil(len(stored.content))
	}
	require.EqualValues(t, 1, f.stores[0].diskReadCount.Load())
}

func TestSeekingPlayersConvergeOnTheWidestSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(4_000_000)
	narrow, err := f.Objects.OpenObject(t.Context(), stored.id, objects.Range{Start: 1_000_000, End: stored.id.Size})
	require.NoError(t, err)
	f.openPlayer(stored, 0)
	f.openPlayer(stored, 2_000_000)
	narrow.Close()
	require.Less(t, f.getUsed("clip_read_memory"), memory.SegmentSize)
}

func TestSharedSegmentObeysTombstonesAndLeases(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	deletedHere, deletedElsewhere, unleased := f.uploadObject(4_000_000), f.uploadObject(4_000_000), f.uploadObject(4_000_000)
	for _, stored := range []object{deletedHere, deletedElsewhere, unleased} {
		f.openPlayer(stored, 0)
	}
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, deletedHere.path, nil).status)
	require.Equal(t, http.StatusNotFound, f.getObject(deletedHere).status)

	f.pushTombstone(deletedElsewhere.id.Needle)
	time.Sleep(time.Second) // the validity of a check
	require.Equal(t, http.StatusNotFound, f.getObject(deletedElsewhere).status)
	f.setReadFailure(&errcode.Error{Code: errcode.NoLease, Message: "injected failure"})
	require.Equal(t, http.StatusServiceUnavailable, f.getObject(unleased).status)
}

func TestFailedPrefetchIsReadAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(manifest.PartSize + 5<<20)
	p := f.openPlayer(stored, manifest.PartSize-memory.SegmentSize)
	p.readUntil(p.offset + 1)
	usedBytes := f.getUsed("clip_read_memory")
	require.Less(t, usedBytes, 2*memory.SegmentSize, "nothing is read ahead of a client that has received nothing")

	f.stores[0].isCold.Store(true)
	f.stores[0].pause.setClosed(true)
	p.readUntil(manifest.PartSize)
	waittest.WaitUntil(t, "the prefetch has begun", func() bool { return f.getUsed("clip_read_memory") > usedBytes })
	f.setReadFailure(&errcode.Error{Code: errcode.Unavailable, Message: "injected failure"})
	f.stores[0].pause.setClosed(false)
	waittest.WaitUntil(t, "the prefetch has failed", func() bool { return f.getUsed("clip_read_memory") == usedBytes })
	f.setReadFailure(nil)
	p.readUntil(len(stored.content))
}

func TestCanceledReadDoesNotFailTheDownloadsThatShareIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(4_000_000)
	f.stores[0].isCold.Store(true)
	f.stores[0].pause.setClosed(true)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() {
		_, err := f.Objects.OpenObject(ctx, stored.id, objects.Range{End: stored.id.Size})
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		f.stores[0].pause.setClosed(false)
	})
	waittest.WaitUntil(t, "the read has begun", func() bool { return f.stores[0].callCount.Load() > 0 })
	f.requireContent(stored)
}

func TestDownloadContinuesFromTheStoresAfterTheSpoolFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	f.occupyReadMemory()
	p := f.openPlayer(f.uploadObject(4_000_000), 0)
	var failedReadCount atomic.Int64
	f.Objects.Spool = spool.New(vfs.WithHook(vfs.NewMemory(), func(operation vfs.Operation) error {
		if operation.Kind != vfs.OpRead {
			return nil
		}
		failedReadCount.Add(1)
		return errors.New("injected failure")
	}), "/", 1<<30, nil)
	require.True(t, p.trySpill(p.readUntil(1)-1000))
	require.False(t, p.trySpill(p.readUntil(len(p.stored.content))))
	require.EqualValues(t, 1, failedReadCount.Load())
}

func TestConcurrentPlayersThatSeekSpillAndLeaveGetTheRightBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: limitMemory})
	clips := []object{f.uploadObject(900_000), f.uploadObject(5_000_000), f.uploadObject(11_000_000), f.uploadObject(manifest.PartSize + 300_000)}
	var players sync.WaitGroup
	for range 16 {
		players.Go(func() {
			for range 8 {
				p := player{t: t, stored: clips[rand.N(len(clips))]}
				size := len(p.stored.content)
				p.offset = rand.N(size)
				var err error
				if p.Download, err = f.Objects.OpenObject(t.Context(), p.stored.id, objects.Range{Start: int64(p.offset), End: int64(size)}); !assert.NoError(t, err) {
					return
				}
				for end := min(p.offset+rand.N(size), size); p.offset < end; {
					p.trySpill(rand.N(2) * rand.N(p.readUntil(p.offset+1)))
				}
				p.Close()
			}
		})
	}
	players.Wait()
}

func TestObjectBytesCountWhatWasSent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	getSentBytes := func() int { return f.getMetric("haystore_gateway_object_bytes_total", "read") }
	stored := f.uploadObject(manifest.PartSize)
	f.requireContent(stored)
	waittest.WaitUntil(t, "the whole download is counted", func() bool { return getSentBytes() == len(stored.content) })

	const receivedBytes = 256 << 10
	client := f.startStalledDownload(stored)
	_, err := io.CopyN(io.Discard, client.reader, receivedBytes)
	require.NoError(t, errors.Join(err, client.Close()))
	waittest.WaitUntil(t, "the download has ended", func() bool { return f.getUsed("clip_read_memory") == 0 })
	require.Greater(t, getSentBytes()-len(stored.content), receivedBytes/2)
	require.Less(t, getSentBytes()-len(stored.content), len(stored.content)/2)
}
