package reader

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

func TestReaderOfARangeDoesNotRetainTheEvictedNeedle(t *testing.T) {
	runWithCache(t, 8<<20, func(t *testing.T, f *cacheFixture) {
		query := newWholeQuery(1, 2<<20)
		f.addHotNeedle(query.narrowToProbe(), buffer.Ref{}, 0)
		query.Content = needle.Span{Offset: 10, Length: 100_000}
		var result Result
		defer result.Release()
		isHandled, err := f.readNeedle(t.Context(), query, &result)
		require.NoError(t, err)
		require.True(t, isHandled)
		time.Sleep(time.Minute)
		f.removeIdle(idleTimeout)
		require.Zero(t, f.references.Load())
		require.Len(t, bytes.Join(result.Pieces, nil), query.Content.Length)
	})
}
