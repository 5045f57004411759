package reconstruction

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
)

func TestWindowsCoverTheReadAndSplitNoChecksummedSpan(t *testing.T) {
	for bufferCount := cluster.NarrowFragments; bufferCount <= cluster.WideFragments; bufferCount += 3 {
		requireValidWindows(t, bufferCount)
	}
}

func requireValidWindows(t *testing.T, bufferCount int) {
	for contentLength := needle.MaxContentLength; contentLength > 1<<20; contentLength -= needle.ChunkSize + 1 {
		layout := needle.Layout{ContentLength: contentLength, MediaTypeLength: 200}
		for _, firstChunk := range []int{0, 1, layout.CountChunks() / 2} {
			var spans []needle.Span
			for chunk := firstChunk; chunk < layout.CountChunks(); chunk++ {
				spans = append(spans, layout.LocateContent(needle.Span{Offset: chunk * needle.ChunkSize, Length: 1}))
			}
			read := needle.Span{Offset: spans[0].Offset, Length: layout.GetUnpaddedLength() - spans[0].Offset}
			require.Equal(t, []needle.Span{read}, listWindows(read, bufferCount, 200*units.MiB))
			windows := listWindows(read, bufferCount, 1)
			require.Equal(t, read.Offset, windows[0].Offset)
			require.Equal(t, read.End(), windows[len(windows)-1].End())
			for _, span := range append(spans, layout.LocateMediaType()) {
				require.True(t, slices.ContainsFunc(windows, func(window needle.Span) bool {
					return (bufferCount-1)*window.Length <= windowInputBytes && window.Offset <= span.Offset && span.End() <= window.End()
				}), "span %v, windows %v", span, windows)
			}
		}
	}
}
