package rpc

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
)

// A multiplexed connection runs net/http's HTTP/2 inside a Stream. Each call is a POST, and each body is a frame.

// unacknowledgedTimeout ends a multiplexed connection whose packets are lost. All calls would otherwise wait for TCP's
// exponential backoff after a partition has healed. The kernel of a slow or paused peer still acknowledges.
const unacknowledgedTimeout = 3 * time.Second

var (
	http2Config = &http.HTTP2Config{
		MaxConcurrentStreams: maxCallsPerPeer,
		MaxReadFrameSize:     64 << 10, // each connection keeps a buffer for its largest frame
		SendPingTimeout:      replyTimeout / 2,
		PingTimeout:          replyTimeout / 2,
	}
	http2Only = func() *http.Protocols {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true) // the Stream encrypts
		return &protocols
	}()
)

// multiplexedConn is a client's end. The peerTable's mutex guards callCount and idleSince.
type multiplexedConn struct {
	// dialled is closed once conn or err is set.
	dialled chan struct{}
	conn    *http.ClientConn
	err     error
	close   context.CancelFunc

	callCount int
	idleSince time.Time
}

func (c *Client) callMultiplexed(ctx context.Context, target *peer, request frame) (reply frame, isReused bool, err error) {
	c.multiplexedCallCount.Add(1)
	c.peers.mutex.Lock()
	if isReused = target.multiplexed != nil; !isReused {
		target.multiplexed = c.dialMultiplexed(target.peerKey)
	}
	shared := target.multiplexed
	shared.callCount++
	c.peers.mutex.Unlock()

	reply, err = shared.performRoundTrip(ctx, request)

	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	shared.callCount, shared.idleSince = shared.callCount-1, time.Now()
	if err != nil && ctx.Err() == nil && target.multiplexed == shared {
		shared.close()
		target.multiplexed = nil
	}
	return reply, isReused, err
}

// dialMultiplexed does not wait for the connection.
func (c *Client) dialMultiplexed(key peerKey) *multiplexedConn {
	lifetime, cancel := context.WithCancel(c.lifetime)
	shared := &multiplexedConn{dialled: make(chan struct{}), close: cancel}
	transport := &http.Transport{Protocols: http2Only, HTTP2: http2Config, DisableCompression: true}
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		stream, err := c.dialStream(lifetime, key, protocol.Multiplexed)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(lifetime, func() { _ = stream.Close() })
		return newHTTP2Conn(stream, cancel), nil
	}
	go func() {
		defer close(shared.dialled)
		shared.conn, shared.err = transport.NewClientConn(lifetime, "http", "peer:0")
	}()
	return shared
}

func (m *multiplexedConn) performRoundTrip(ctx context.Context, request frame) (frame, error) {
	select {
	case <-m.dialled:
	case <-ctx.Done():
		return frame{}, ctx.Err()
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://peer/", bytes.NewReader(append(request.encodeHeader(), request.message...)))
	if err = cmp.Or(m.err, err); err != nil {
		return frame{}, err
	}
	response, err := m.conn.RoundTrip(post)
	if err != nil {
		return frame{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return frame{}, fmt.Errorf("peer answered %q", response.Status)
	}
	reply, err := readFrame(response.Body)
	if err == nil {
		_, _ = response.Body.Read(make([]byte, 1)) // closing the body before its end would send a reset
	}
	return reply, err
}

// serveMultiplexed returns once the connection has ended and its handlers have returned.
func (s *Server) serveMultiplexed(ctx context.Context, stream *Stream, caller identity.Identity) {
	ctx, cancel := context.WithCancel(ctx)
	permits := semaphore.NewWeighted(maxCallsPerPeer)
	server := http.Server{
		Protocols: http2Only, HTTP2: http2Config, ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, post *http.Request) {
		request, err := readFrame(post.Body)
		if err != nil || !permits.TryAcquire(1) {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		defer permits.Release(1)
		reply, _ := s.dispatchCall(post.Context(), request, caller, nil)
		defer reply.payload.Release()
		writer.Header()["Date"], writer.Header()["Content-Type"] = nil, nil // suppresses both
		for _, piece := range [][]byte{reply.encodeHeader(), reply.message, reply.payload.Bytes} {
			_, _ = writer.Write(piece) // the caller may have gone
		}
	})
	_ = server.Serve(&singleConnListener{newHTTP2Conn(stream, cancel), stream.socket.LocalAddr()})
	<-ctx.Done()
	_ = permits.Acquire(context.Background(), maxCallsPerPeer)
}

// http2Conn adapts a Stream to net/http.
type http2Conn struct {
	net.Conn
	stream  *Stream
	onClose func()
}

func newHTTP2Conn(stream *Stream, onClose func()) net.Conn {
	stream.socket.SetUnacknowledgedTimeout(unacknowledgedTimeout)
	return &http2Conn{stream.socket, stream, onClose}
}

func (c *http2Conn) Read(destination []byte) (int, error) { return c.stream.Read(destination) }

func (c *http2Conn) Write(source []byte) (int, error) { return c.stream.Write(source) }

func (c *http2Conn) Close() error {
	c.onClose()
	return c.stream.Close()
}

// singleConnListener passes an established connection to an http.Server, which keeps serving it after Serve returns.
type singleConnListener struct {
	conn    net.Conn
	address net.Addr
}

func (l *singleConnListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, io.EOF
	}
	return conn, nil
}

func (l *singleConnListener) Close() error { return nil }

func (l *singleConnListener) Addr() net.Addr { return l.address }
