package sitelink

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/socket"
)

func TestAnyDataCountPiecesRestoreTheMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := layout{length: rapid.IntRange(1, maxProtectedPieces*maxPieceBytes).Draw(t, "length"), hasParity: true}
		sent := &message{layout: l, data: buffer.Ref{Bytes: getPattern()[1001:][:l.length]}}
		sent.parity = l.computeParity(sent.data.Bytes)
		indexes := make([]int, l.getPieceCount())
		for index := range indexes {
			indexes[index] = index
		}
		received := newAssembly(l)
		for _, index := range rapid.Permutation(indexes).Draw(t, "order")[:l.getDataCount()] {
			require.False(t, received.isComplete())
			for range 2 {
				received.addPieces(pieceRange{index, 1}, sent.retainRange(pieceRange{index, 1}).Bytes)
			}
		}
		require.True(t, received.isComplete())
		require.True(t, bytes.Equal(sent.data.Bytes, received.restoreMessage().Bytes))
	})
}

func TestWireFormatIsPinned(t *testing.T) {
	header := frameHeader{kind: frameData, streamID: 2, messageIndex: 3, layout: layout{0x010000, true}, pieces: pieceRange{5, 1}}
	encoded := [frameHeaderSize]byte{1, 1, 2, 0, 0, 0, 3, 0, 0, 0, 0, 0, 1, 0, 5, 0, 1, 0}
	require.Equal(t, encoded[:], header.encode())
	parsed, err := parseFrameHeader(&encoded)
	require.NoError(t, err)
	require.Equal(t, header, parsed)
	require.Equal(t, []byte{2, 7, 0, 0, 0, 1, 9}, encodeStatus(7, []byte{9}))
}

// scriptedConn delivers fixed input.
type scriptedConn struct{ io.ReadCloser }

func (scriptedConn) WriteBuffers(...[]byte) error   { return nil }
func (scriptedConn) GetSendState() socket.SendState { return socket.SendState{} }

// countingHandler counts the streams that are open.
type countingHandler struct{ openCount *int }

func (countingHandler) ReserveMemory(byteCount int, isRequired bool) bool {
	return isRequired || byteCount < 1<<20
}
func (countingHandler) HandleMessage(message buffer.Ref) { message.Release() }
func (h countingHandler) Close(bool)                     { *h.openCount-- }

func FuzzReceiver(f *testing.F) {
	encodeFrame := func(l layout, index int) []byte {
		pieces := pieceRange{index, 1}
		return append(frameHeader{kind: frameData, layout: l, pieces: pieces}.encode(), make([]byte, l.getRangeSize(pieces))...)
	}
	f.Add(encodeFrame(layout{5, true}, 1))
	f.Add(slices.Concat(encodeFrame(layout{20_000, false}, 1), encodeFrame(layout{90_000, true}, 8)))
	f.Add(slices.Concat(encodeFrame(layout{20_000, false}, 0), frameHeader{kind: frameFinish}.encode(), encodeFrame(layout{20_000, false}, 1)))
	f.Add(frameHeader{kind: frameData}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		openCount := 0
		receiver := NewReceiver(func(func([]byte, bool)) Handler {
			openCount++
			return countingHandler{&openCount}
		}, slog.New(slog.DiscardHandler))
		receiver.ServeConn(1, scriptedConn{io.NopCloser(bytes.NewReader(input))})
		require.Zero(t, openCount)
		require.Zero(t, receiver.CountSessions())
	})
}
