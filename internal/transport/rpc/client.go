package rpc

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/machine"
	"github.com/mipic/haystore/internal/transport/identity"
)

// Client calls other processes. It dials on demand and closes idle connections. A call has no timeout but that of its
// context. Cancelling a call interrupts no dial and closes no connection, so a slow peer gets no extra handshakes.
type Client struct {
	options Options
	peers   peerTable
	// lifetime ends the dials and reads that have outlasted their calls.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// server is set by the Serve of a server that shares its connections.
	server           atomic.Pointer[runningServer]
	handshakeLimiter *rate.Limiter

	handshakeCount, handshakeWaitCount, pooledCallCount, multiplexedCallCount atomic.Int64
}

// NewClient returns a client, which one process shares among its roles.
func NewClient(options Options) *Client {
	client := &Client{options: options, handshakeLimiter: rate.NewLimiter(handshakesPerSecond, handshakeBurst)}
	client.peers = peerTable{client: client, peers: map[peerKey]*peer{}, maxPeerCount: machine.GetDescriptorLimit() / 4}
	client.LimitIdleMemory(maxIdleMemory)
	client.lifetime, client.endLifetime = context.WithCancelCause(context.Background())
	return client
}

// GetIdentity returns the identity under which the client calls.
func (c *Client) GetIdentity() identity.Identity { return c.options.Credentials.Identity }

// GetCertificateExpiry returns when the certificate in use expires.
func (c *Client) GetCertificateExpiry() time.Time { return c.options.Credentials.GetExpiry() }

// Close closes the connections, other than those from OpenStream, and refuses new calls.
func (c *Client) Close() {
	c.endLifetime(net.ErrClosed)
	c.peers.close()
}

// Call sends a request and waits for the reply. The server may execute the request twice.
func Call[Request, Response any](ctx context.Context, client *Client, endpoint cluster.Endpoint, method protocol.Method[Request, Response], request Request) (Response, error) {
	response, payload, err := CallPayload(ctx, client, endpoint, method, request)
	payload.Release()
	return response, err
}

// CallPayload is Call for a method whose reply has a payload, which the caller must release.
func CallPayload[Request, Response any](ctx context.Context, client *Client, endpoint cluster.Endpoint, method protocol.Method[Request, Response], request Request) (Response, buffer.Ref, error) {
	var response Response
	var reply frame
	call, err := encodeRequest(method, request)
	if err == nil {
		reply, err = client.exchangeFrames(ctx, client.getPeerKey(endpoint, method.Descriptor), method.Flags, call)
	}
	if err == nil && method.Flags&protocol.OneWay == 0 {
		response, err = decodeMessage[Response](reply.message)
	}
	if err != nil {
		reply.payload.Release()
		return response, buffer.Ref{}, wrapError(method.Descriptor, endpoint, err)
	}
	return response, reply.payload, nil
}

// OpenStream calls a method served by HandleStream and returns its own connection, which the caller must close.
// ctx covers only the opening.
func OpenStream[Request, Response any](ctx context.Context, client *Client, endpoint cluster.Endpoint, method protocol.Method[Request, Response], request Request) (stream *Stream, err error) {
	call, err := encodeRequest(method, request)
	if err == nil {
		stream, err = client.openStream(ctx, client.getPeerKey(endpoint, method.Descriptor), method.Flags, call)
	}
	if err != nil {
		return nil, wrapError(method.Descriptor, endpoint, err)
	}
	return stream, nil
}

func (c *Client) getPeerKey(endpoint cluster.Endpoint, method protocol.Descriptor) peerKey {
	return peerKey{
		endpoint: endpoint, role: method.Server, isBudgeted: method.Flags&protocol.Budgeted != 0 && endpoint.Site != c.GetIdentity().Site,
		isAnyGeneration: method.Flags&protocol.AnyGeneration != 0 || c.options.AcceptsAnyGeneration && c.GetCredentials().ExportPeerGeneration() == nil,
	}
}

func encodeRequest[Request, Response any](method protocol.Method[Request, Response], request Request) (frame, error) {
	message, err := encodeMessage(request)
	return frame{name: method.Name, message: message}, cmp.Or(err, checkFrameSize(len(message), 0))
}

func wrapError(d protocol.Descriptor, endpoint cluster.Endpoint, err error) error {
	return fmt.Errorf("%s at %s: %w", d.Name, endpoint.Address, err)
}

// callPeer runs attempt, and repeats it once if it failed on a connection that is older than the call: the peer may
// have restarted since. It never repeats a call whose flags have protocol.AtMostOnce.
func (c *Client) callPeer(ctx context.Context, key peerKey, flags protocol.Flags, attempt func(*peer) (reply frame, isReused bool, err error)) (frame, error) {
	if ctx.Err() != nil {
		return frame{}, context.Cause(ctx)
	}
	target, err := c.peers.beginCall(key)
	if err != nil {
		return frame{}, err
	}
	defer c.peers.endCall(target)
	reply, isReused, err := attempt(target)
	if err != nil && isReused && ctx.Err() == nil {
		c.peers.dropIdle(target)
		if flags&protocol.AtMostOnce == 0 {
			reply, _, err = attempt(target)
		}
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return frame{}, context.Cause(ctx)
	case err != nil:
		return frame{}, err
	}
	return reply, reply.getError()
}

func (c *Client) exchangeFrames(ctx context.Context, key peerKey, flags protocol.Flags, request frame) (frame, error) {
	return c.callPeer(ctx, key, flags, func(target *peer) (reply frame, isReused bool, err error) {
		var conn *pooledConn
		if flags&protocol.BulkData != 0 {
			if conn, isReused, err = c.acquirePooled(ctx, target); err != nil {
				return frame{}, false, err
			}
		}
		if conn == nil {
			return c.callMultiplexed(ctx, target, flags, request)
		}
		timed := request // the server of a pooled connection learns of no cancellation
		timed.code = encodeTimeout(ctx)
		reply, err = c.callPooled(ctx, target, conn, timed)
		return reply, isReused, err
	})
}

func (c *Client) openStream(ctx context.Context, key peerKey, flags protocol.Flags, request frame) (stream *Stream, err error) {
	_, err = c.callPeer(ctx, key, flags, func(*peer) (reply frame, isReused bool, err error) {
		if stream, err = c.dialStream(ctx, key, flags); err != nil {
			return frame{}, false, err
		}
		if reply, _, err = stream.performRoundTrip(ctx, request); err != nil || reply.code != errcode.OK {
			_ = stream.Close()
		}
		return reply, false, err
	})
	return stream, err
}
