package reader

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/clock"
)

// cacheFixture is a cache in front of a source that decides its answer at once and delivers it after delay.
// It runs on synctest's clock.
type cacheFixture struct {
	*cache
	delay                             atomic.Int64
	failure                           atomic.Pointer[errcode.Error]
	fillCount, probeCount, references atomic.Int64
}

func (f *cacheFixture) Retain()  { f.references.Add(1) }
func (f *cacheFixture) Release() { f.references.Add(-1) }

func runWithCache(t *testing.T, capacity int64, test func(*testing.T, *cacheFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, start := &cacheFixture{}, time.Now()
		f.cache = &cache{
			capacity: capacity, entries: map[cluster.NeedleKey]*cacheEntry{},
			getTime: func() clock.Instant { return clock.Instant(time.Since(start)) },
			fetch: func(query Query) (buffer.Ref, bool, error) {
				failure := f.failure.Load()
				time.Sleep(time.Duration(f.delay.Load()))
				if failure != nil {
					return buffer.Ref{}, false, failure
				}
				if !query.WithContent {
					f.probeCount.Add(1)
					return buffer.Ref{}, false, nil
				}
				f.fillCount.Add(1)
				return buffer.Ref{Bytes: make([]byte, query.LocateRecord().Length), Owner: f}.Retain(), false, nil
			},
		}
		test(t, f)
		time.Sleep(time.Minute)
		f.removeIdle(idleTimeout)
		require.Zero(t, f.getSize())
		require.Zero(t, f.references.Load())
	})
}

func newWholeQuery(sequence, size int) Query {
	return Query{Needle: cluster.NeedleKey{Sequence: cluster.Sequence(sequence)}, Layout: needle.Layout{ContentLength: size}}.widenToWhole()
}

func (f *cacheFixture) readQuery(query Query) (isHandled bool, err error) {
	var result Result
	defer result.Release()
	return f.readNeedle(context.Background(), query, &result)
}

func (f *cacheFixture) admitNeedle(query Query) (isHandled bool, err error) {
	f.addHotNeedle(query.narrowToProbe(), buffer.Ref{}, 0)
	return f.readQuery(query)
}

func TestCacheKeepsOnlyHotOrSharedNeedles(t *testing.T) {
	runWithCache(t, 1<<30, func(t *testing.T, f *cacheFixture) {
		f.delay.Store(int64(20 * time.Millisecond))
		image, clip := newWholeQuery(1, 1000), newWholeQuery(2, 4<<20)
		for _, query := range []Query{image, image, image, clip, clip} {
			_, _ = f.readQuery(query)
			require.Zero(t, f.getSize())
		}

		f.fillCount.Store(0)
		f.addHotNeedle(image, buffer.Ref{Bytes: make([]byte, image.LocateRecord().Length), Owner: f}, f.getTime())
		for range 100 {
			for _, query := range []Query{image, clip} {
				go func() {
					isHandled, err := f.readQuery(query)
					assert.True(t, isHandled && err == nil)
				}()
			}
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 1, f.fillCount.Load())
	})
}

func TestCacheKeepsSourceLoadFlat(t *testing.T) {
	runWithCache(t, 1<<20, func(t *testing.T, f *cacheFixture) {
		f.delay.Store(int64(20 * time.Millisecond))
		query := newWholeQuery(1, 1000)
		f.addHotNeedle(query.narrowToProbe(), buffer.Ref{}, 0)
		for range 10_000 {
			go func() {
				_, err := f.readQuery(query)
				assert.NoError(t, err)
			}()
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 1, f.fillCount.Load())
		require.EqualValues(t, 10*time.Second/refreshAge, f.probeCount.Load())
	})
}

// Invariant 7: a slow answer is as old as its request.
func TestCacheAgesFromWhenTheRequestWasSent(t *testing.T) {
	runWithCache(t, 1<<20, func(t *testing.T, f *cacheFixture) {
		f.delay.Store(int64(3 * time.Second))
		query := newWholeQuery(1, 1000)
		go func() {
			_, err := f.admitNeedle(query)
			assert.NoError(t, err, "this request began before the delete")
		}()
		time.Sleep(time.Millisecond)
		f.failure.Store(errcode.ErrDeleted)
		time.Sleep(cacheValidity)
		_, err := f.readQuery(query)
		require.ErrorIs(t, err, errcode.ErrDeleted)
		require.Zero(t, f.getSize())
	})
}

func TestFailedRevalidationServesNothing(t *testing.T) {
	runWithCache(t, 1<<20, func(t *testing.T, f *cacheFixture) {
		query := newWholeQuery(1, 1000)
		_, _ = f.admitNeedle(query)
		f.failure.Store(errcode.ErrNoLease)
		time.Sleep(cacheValidity)
		_, err := f.readQuery(query)
		require.ErrorIs(t, err, errcode.ErrNoLease)

		f.failure.Store(nil)
		_, err = f.readQuery(query)
		require.NoError(t, err)
		require.EqualValues(t, 1, f.fillCount.Load())
	})
}

func TestCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	const capacity = 1 << 20
	runWithCache(t, capacity, func(t *testing.T, f *cacheFixture) {
		busy := newWholeQuery(0, 100_000)
		for sequence := range 100 {
			for _, query := range []Query{busy, newWholeQuery(sequence, 100_000)} {
				isHandled, err := f.admitNeedle(query)
				require.True(t, isHandled && err == nil)
			}
			require.LessOrEqual(t, f.getSize(), int64(capacity))
			time.Sleep(50 * time.Millisecond)
		}
		require.EqualValues(t, 100, f.fillCount.Load())
		isHandled, _ := f.admitNeedle(newWholeQuery(-1, capacity))
		require.False(t, isHandled)
	})
}

func TestCachedAndVerifiedReadsAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := needletest.GenerateContent(1, rapid.IntRange(0, 3*needle.ChunkSize).Draw(t, "size"))
		mediaType := rapid.SampledFrom([]string{"", "a/b"}).Draw(t, "mediaType")
		builder := needletest.NewRecordBuilder(content, mediaType)
		record := builder.Bind(cluster.NeedleKey{}, 0).Bytes
		query := Query{Layout: builder.Header.Layout, Checksum: builder.Header.ObjectChecksum, HasChecksum: true, WithContent: true, WithMediaType: true}
		query.Content.Offset = rapid.IntRange(0, len(content)).Draw(t, "offset")
		query.Content.Length = rapid.IntRange(0, len(content)-query.Content.Offset).Draw(t, "length")
		require.NoError(t, query.Validate())
		readSpan := func(span needle.Span) buffer.Ref { return buffer.Ref{Bytes: record[span.Offset:span.End()]} }

		var verified, cached Result
		require.NoError(t, query.verifyRecord(readSpan(query.LocateRecord()), &verified))
		query.sliceWhole(readSpan(query.widenToWhole().LocateRecord()), &cached)
		for _, result := range []Result{verified, cached} {
			require.True(t, bytes.Equal(content[query.Content.Offset:query.Content.End()], bytes.Join(result.Pieces, nil)))
			require.Equal(t, mediaType, string(result.MediaType))
		}
	})
}

func TestDeletedSetKeepsRecentNeedlesInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set deletedSet
		const addedCount, interval = 300_000, time.Millisecond / 2
		for sequence := range cluster.Sequence(addedCount) {
			set.addNeedle(cluster.NeedleKey{Sequence: sequence})
			time.Sleep(interval)
		}
		for sequence := cluster.Sequence(addedCount - time.Minute/interval); sequence < addedCount; sequence++ {
			require.True(t, set.hasNeedle(cluster.NeedleKey{Sequence: sequence}))
		}
		require.False(t, set.hasNeedle(cluster.NeedleKey{}))
		require.False(t, set.hasNeedle(cluster.NeedleKey{Sequence: addedCount}))
	})
}
