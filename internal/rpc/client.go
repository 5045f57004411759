package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
)

// Client calls other processes. It dials on demand and closes idle connections. A call has no timeout but that
// of its context. Cancelling a call closes its connection, and a new one costs a TLS handshake; fanin.go has the
// exception.
type Client struct {
	options Options
	pool    pool
	// lifetime ends the calls that have outlasted their callers.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewClient returns a client, which one process shares among its roles.
func NewClient(options Options) *Client {
	client := &Client{options: options, pool: pool{peers: map[poolKey]*peerPool{}}}
	client.lifetime, client.endLifetime = context.WithCancel(context.Background())
	return client
}

// GetIdentity returns the identity under which the client calls.
func (c *Client) GetIdentity() identity.Identity { return c.options.Credentials.Identity }

// Close closes the idle connections and refuses new calls.
func (c *Client) Close() {
	c.pool.close()
	c.endLifetime()
}

// Call sends a request and waits for the reply. The server may execute the request twice.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, endpoint cluster.Endpoint, request Request) (Response, error) {
	response, payload, err := m.CallPayload(ctx, client, endpoint, request)
	payload.Release()
	return response, err
}

// CallPayload is Call for a method whose reply has a payload, which the caller must release.
func (m Method[Request, Response]) CallPayload(ctx context.Context, client *Client, endpoint cluster.Endpoint, request Request) (Response, buffer.Ref, error) {
	var response Response
	reply, _, err := m.send(ctx, client, endpoint, request, false)
	if err != nil {
		return response, buffer.Ref{}, err
	}
	if response, err = decodeMessage[Response](reply.message); err != nil {
		reply.payload.Release()
		return response, buffer.Ref{}, err
	}
	return response, reply.payload, nil
}

// OpenStream calls a method served by HandleStream and returns its connection, which the caller must close.
// ctx covers only the opening.
func (m Method[Request, Response]) OpenStream(ctx context.Context, client *Client, endpoint cluster.Endpoint, request Request) (*Stream, error) {
	_, stream, err := m.send(ctx, client, endpoint, request, true)
	return stream, err
}

func (m Method[Request, Response]) send(ctx context.Context, client *Client, endpoint cluster.Endpoint, request Request, detach bool) (frame, *Stream, error) {
	message, err := encodeMessage(request)
	if err != nil {
		return frame{}, nil, err
	}
	if err := checkFrameSize(len(message), 0); err != nil {
		return frame{}, nil, fmt.Errorf("%s request: %w", m.Name, err)
	}
	key := poolKey{
		endpoint:   endpoint,
		role:       m.Server,
		isUnpaced:  m.Flags&Unpaced != 0,
		allowPlain: m.Flags&BulkData != 0 && client.options.PlaintextSiteData && endpoint.Site == client.GetIdentity().Site,
	}
	var reply frame
	var stream *Stream
	if call := (frame{name: m.Name, message: message}); !detach && client.isFanIn(key) {
		reply, err = client.exchangeFramesDetached(ctx, key, call)
	} else {
		reply, stream, err = client.exchangeFrames(ctx, ctx, key, call, detach)
	}
	if err != nil {
		return frame{}, nil, fmt.Errorf("%s at %s: %w", m.Name, endpoint.Address, err)
	}
	return reply, stream, nil
}

// exchangeFrames performs one call. ctx has to be live for the request to be sent, and connectionCtx interrupts the
// connection. If detach is set and the call succeeds, it returns the connection.
func (c *Client) exchangeFrames(ctx, connectionCtx context.Context, key poolKey, request frame, detach bool) (frame, *Stream, error) {
	if ctx.Err() != nil {
		return frame{}, nil, context.Cause(ctx)
	}
	stream, err := c.pool.beginCall(key)
	if err != nil {
		return frame{}, nil, err
	}
	var reusable *Stream
	var turn *dialTurn
	defer func() {
		c.pool.endCall(key, reusable)
		turn.limitTurn(0)
	}()
	dials := c.getDialPolicy(key)
	if stream == nil && dials.turnCount > 0 {
		if turn, stream, err = c.pool.awaitDialTurn(ctx, key, dials.turnCount); err != nil {
			reusable = stream
			return frame{}, nil, err
		}
	}

	var reply frame
	if stream != nil {
		turn.limitTurn(dials.replyTimeout)
		if reply, err = performRoundTrip(connectionCtx, stream, request); err != nil && ctx.Err() == nil {
			// The peer probably restarted while the connection was idle.
			c.pool.dropIdle(key)
			stream = nil
		}
	}
	if stream == nil {
		dialStart := time.Now()
		if stream, err = c.options.dialStream(ctx, connectionCtx, key); err == nil && ctx.Err() != nil {
			reusable, err = stream, context.Cause(ctx)
		} else if err == nil {
			if turn != nil && dials.replyTimeout == 0 {
				turn.limitTurn(c.pool.getDialPause(key, dials.turnCount, time.Since(dialStart)))
				turn = nil
			}
			turn.limitTurn(dials.replyTimeout)
			reply, err = performRoundTrip(connectionCtx, stream, request)
		}
	}
	switch {
	case err != nil:
		return frame{}, nil, err
	case reply.code != CodeOK:
		reusable = stream
		return frame{}, nil, &Error{Code: reply.code, Message: string(reply.message)}
	case detach:
		return reply, stream, nil
	default:
		reusable = stream
		return reply, nil, nil
	}
}

// performRoundTrip closes stream if it returns an error.
func performRoundTrip(ctx context.Context, stream *Stream, request frame) (frame, error) {
	stopInterrupt := context.AfterFunc(ctx, func() { _ = stream.Close() })
	var reply frame
	err := writeFrame(stream, request)
	if err == nil {
		reply, err = readFrame(stream)
	}
	if !stopInterrupt() {
		reply.payload.Release()
		return frame{}, context.Cause(ctx)
	}
	if err != nil {
		_ = stream.Close()
	}
	return reply, err
}
