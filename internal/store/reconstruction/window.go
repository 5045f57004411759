package reconstruction

import (
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	// windowChunkCount is that of a narrow stripe. A wider one has more inputs, and so shorter windows.
	windowChunkCount = 32
	// minTailBytes keeps the last chunk and the media type in one window.
	minTailBytes = 2 * needle.ChunkSize
	// maxWindowBytes allows a further chunk for the header and the sums.
	maxWindowBytes = (windowChunkCount+1)*needle.ChunkSize + minTailBytes
)

// listWindows returns the spans in which read, a span of a record, is decoded. It splits only a read whose bufferCount buffers
// exceed memory. Windows end after a chunk's sum and overlap by it, so that each can be verified alone.
func listWindows(read needle.Span, bufferCount int, memory units.Bytes) (windows []needle.Span) {
	windowBytes := windowInputBytes / (bufferCount - 1)
	if read.Length <= windowBytes || units.Bytes(bufferCount*read.Length) <= memory {
		return []needle.Span{read}
	}
	start, largest := read.Offset, needle.Layout{ContentLength: needle.MaxContentLength}
	chunkCount := (windowBytes-minTailBytes)/needle.ChunkSize - 1
	for chunk := chunkCount; chunk < largest.CountChunks(); chunk += chunkCount {
		if end := largest.LocateChunk(chunk).Offset; end-needle.SumSize > start && end+minTailBytes <= read.End() {
			windows, start = append(windows, needle.Span{Offset: start, Length: end - start}), end-needle.SumSize
		}
	}
	return append(windows, needle.Span{Offset: start, Length: read.End() - start})
}
