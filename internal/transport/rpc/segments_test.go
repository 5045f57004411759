package rpc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/buffer"
)

func newTestReader(wire *bytes.Buffer, handleFrame func(uint64, frame)) *segmentReader {
	return &segmentReader{source: wire, incomplete: map[uint64]*incomingFrame{}, handleFrame: handleFrame, handleAbort: func(uint64) {}}
}

func TestInterleavedFramesArriveIntactUnlessTheyAreWithdrawn(t *testing.T) {
	content := needletest.GenerateContent(1, 5*maxSegmentLength)
	lengths := rapid.OneOf(rapid.IntRange(0, 100), rapid.IntRange(maxSegmentLength-20, maxSegmentLength), rapid.Just(len(content)))
	rapid.Check(t, func(t *rapid.T) {
		var wire bytes.Buffer
		var sentCount, doneCount uint64
		writer, expected := &segmentWriter{isClosed: true}, map[uint64]frame{}
		reader := newTestReader(&wire, func(callID uint64, received frame) {
			require.Equal(t, expected[callID].name, received.name)
			require.True(t, bytes.Equal(expected[callID].message, received.message) && bytes.Equal(expected[callID].payload.Bytes, received.payload.Bytes))
			received.payload.Release()
			delete(expected, callID)
		})
		transferBatch := func(t *rapid.T) {
			pieces, finished := writer.takeBatch()
			wire.Write(slices.Concat(pieces...))
			for finishFrames(finished...); wire.Len() > 0; {
				require.NoError(t, reader.readSegment())
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				sentCount++
				expected[sentCount] = frame{
					name: "Name", message: content[:lengths.Draw(t, "message")], payload: buffer.Ref{Bytes: content[len(content)-lengths.Draw(t, "payload"):]},
				}
				writer.enqueueFrame(newOutgoingFrame(sentCount, expected[sentCount], func() { doneCount++ }))
			},
			"withdraw": func(t *rapid.T) {
				if callID := sentCount - rapid.Uint64Max(3).Draw(t, "age"); writer.withdrawFrame(callID) {
					delete(expected, callID)
				}
			},
			"transfer": transferBatch,
		})
		for len(writer.queue) > 0 {
			transferBatch(t)
		}
		require.Empty(t, expected)
		require.Empty(t, reader.incomplete)
		require.Equal(t, sentCount, doneCount)
	})
}

func TestSmallFrameOvertakesALargeOne(t *testing.T) {
	var writer segmentWriter
	small := newOutgoingFrame(2, frame{}, nil)
	writer.enqueueFrame(newOutgoingFrame(1, frame{message: make([]byte, 4<<20)}, nil))
	writer.enqueueFrame(small)
	_, finished := writer.takeBatch()
	require.Equal(t, []*outgoingFrame{small}, finished)
}

func TestImageOvertakesManyClipsWhichStillProgress(t *testing.T) {
	writer, clip := &segmentWriter{isClosed: true}, make([]byte, 4<<20)
	for callID := range uint64(20) {
		writer.enqueueFrame(newOutgoingFrame(1+callID, frame{message: clip}, nil))
	}
	first, image := writer.queue[0], newOutgoingFrame(100, frame{message: clip[:100<<10]}, nil)
	writer.enqueueFrame(image)
	_, finished := writer.takeBatch()
	require.Equal(t, []*outgoingFrame{image}, finished)
	require.True(t, first.isStarted)
}

const pinnedSegment = "\x07\x00\x00\x00\x00\x00\x00\x00\x0d\x00\x00\x00" + "\x00\x01\x01\x00\x00\x00\x01\x00\x00\x00nmp"

func TestSegmentLayoutIsPinned(t *testing.T) {
	pieces, _, _ := newOutgoingFrame(7, frame{name: "n", message: []byte("m"), payload: buffer.Ref{Bytes: []byte("p")}}, nil).appendSegment(nil)
	require.Equal(t, pinnedSegment, string(slices.Concat(pieces...)))
}

func TestSegmentThatDoesNotMatchItsFrameIsRefused(t *testing.T) {
	for length, expected := range map[byte]string{9: "has 9 bytes, expected at least 10", 14: "exceeds its frame by 1 bytes"} {
		wire := []byte(pinnedSegment)
		wire[8] = length
		require.ErrorContains(t, newTestReader(bytes.NewBuffer(wire), nil).readSegment(), expected)
	}
}

func FuzzReadSegments(f *testing.F) {
	f.Add([]byte(pinnedSegment + pinnedSegment))
	f.Fuzz(func(t *testing.T, input []byte) {
		receivedLength := 0
		reader := newTestReader(bytes.NewBuffer(input), func(_ uint64, received frame) {
			receivedLength += segmentHeaderSize + frameHeaderSize + len(received.name) + len(received.message) + len(received.payload.Bytes)
			received.payload.Release()
		})
		for reader.readSegment() == nil {
			require.LessOrEqual(t, receivedLength, len(input))
		}
	})
}
