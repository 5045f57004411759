package rpc

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// pingIOTimeout bounds a write to a full socket, and a read of a partial reply. Neither normally occurs.
const pingIOTimeout = 100 * time.Millisecond

// PingStream pipelines calls of Ping on one connection. Its methods do not wait for the network, because a goroutine
// that does resumes at the end of the run queue. It is not safe for concurrent use, and is unusable after an error.
type PingStream struct{ stream *Stream }

// OpenPingStream returns after the reply to a first call of Ping. The caller must close the stream.
func OpenPingStream(ctx context.Context, client *Client, endpoint cluster.Endpoint) (*PingStream, error) {
	stream, err := OpenStream(ctx, client, endpoint, protocol.Ping, protocol.Empty{})
	if err != nil {
		return nil, err
	}
	return &PingStream{stream}, nil
}

// SendPing writes a request.
func (p *PingStream) SendPing() error {
	message, err := encodeMessage(protocol.Empty{})
	if err != nil {
		return err
	}
	_ = p.stream.SetDeadline(time.Now().Add(pingIOTimeout)) // on a closed socket the write fails too
	return writeFrame(p.stream, frame{name: protocol.Ping.Name, message: message})
}

// PollReply consumes the reply to the oldest unanswered request, and reports whether it had arrived.
func (p *PingStream) PollReply() (hasReply bool, err error) {
	// An expired deadline restricts the read to the bytes that TLS has buffered. TLS can resume after that timeout.
	deadline := expiredDeadline
	if p.stream.socket.HasInput() {
		deadline = time.Now().Add(pingIOTimeout)
	}
	_ = p.stream.SetDeadline(deadline)
	// A reply's message is a single TLS record, so the frame is complete once its first message byte is readable.
	if _, err := p.stream.reader.Peek(frameHeaderSize + 1); errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	reply, err := readFrame(p.stream)
	reply.payload.Release()
	err = cmp.Or(err, reply.getError())
	return err == nil, err
}

// Close closes the connection.
func (p *PingStream) Close() { _ = p.stream.Close() }
