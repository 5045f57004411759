package sitelink

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/socket"
)

// recordingConn reads input, and keeps each write.
type recordingConn struct {
	Conn
	input  bytes.Buffer
	mutex  sync.Mutex
	writes [][]byte
}

func (c *recordingConn) Read(destination []byte) (int, error) { return c.input.Read(destination) }
func (c *recordingConn) GetSendState() socket.SendState       { return socket.SendState{} }

func (c *recordingConn) WriteBuffers(buffers ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes = append(c.writes, slices.Concat(buffers...))
	return nil
}

func (c *recordingConn) takeWrites() (writes [][]byte) {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writes, c.writes = c.writes, nil
	return writes
}

// passiveHandler leaves the statuses to the test.
type passiveHandler struct{ Handler }

func (passiveHandler) ReserveMemory(int, bool) bool     { return true }
func (passiveHandler) HandleMessage(message buffer.Ref) { message.Release() }

func TestReplySharesAWriteWithAPromptStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamID = 1
		var sendStatus func([]byte, bool)
		receiver := NewReceiver(func(send func([]byte, bool)) Handler {
			sendStatus = send
			return passiveHandler{}
		}, slog.New(slog.DiscardHandler))
		first, second := &recordingConn{}, &recordingConn{}
		conns := map[*recordingConn]*inboundConn{first: {Conn: first}, second: {Conn: second}}
		session, nextIndex := receiver.addConn(1, conns[first]), uint32(0)
		sendMessage := func(conn *recordingConn) {
			header := frameHeader{kind: frameData, streamID: streamID, messageIndex: nextIndex, layout: layout{length: 1}, pieces: pieceRange{count: 1}}
			conn.input.Write(append(header.encode(), 0))
			require.NoError(t, receiver.serveFrame(session, conns[conn], new([frameHeaderSize]byte)))
			nextIndex++
		}
		accepted, partial, complete := []byte{replyAccepted}, encodeStatus(streamID, []byte{1}), encodeStatus(streamID, []byte{2})

		sendMessage(first)
		sendStatus([]byte{2}, true)
		require.Equal(t, [][]byte{accepted, complete}, first.takeWrites(), "no status has been prompt yet")

		sendMessage(first)
		sendStatus([]byte{1}, false)
		require.Empty(t, first.takeWrites())
		sendStatus([]byte{2}, true)
		require.Equal(t, [][]byte{slices.Concat(accepted, partial, complete)}, first.takeWrites())

		sendMessage(first)
		sendMessage(second)
		require.Equal(t, [][]byte{accepted}, first.takeWrites(), "the status will take the other connection")
		sendStatus([]byte{1}, false)
		time.Sleep(maxReplyDelay)
		require.Equal(t, [][]byte{slices.Concat(encodeHostDelay(maxReplyDelay), accepted, partial)}, second.takeWrites(), "a store has stalled")

		for range 2 { // before and after its late confirmation
			sendMessage(first)
			require.Equal(t, [][]byte{accepted}, first.takeWrites())
			sendStatus([]byte{1}, false)
			sendStatus([]byte{2}, true)
			require.Equal(t, [][]byte{partial, complete}, first.takeWrites())
		}
	})
}
