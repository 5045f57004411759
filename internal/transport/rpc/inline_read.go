package rpc

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// InlineRead is a call of protocol.ReadNeedle that began on its caller's goroutine, without a context.
type InlineRead struct {
	client  *Client
	target  *peer
	request protocol.ReadRequest
	reply   frame
	err     error
	// awaitReply is set if the call can continue after its deadline.
	awaitReply func(context.Context) (frame, error)
}

// BeginRead sends request on an established connection, and waits for the reply until deadline. It returns nil if there
// is no such connection. Otherwise the caller must call FinishRead once, on any goroutine.
func (c *Client) BeginRead(endpoint cluster.Endpoint, request protocol.ReadRequest, deadline time.Time) *InlineRead {
	call, err := encodeRequest(protocol.ReadNeedle, request)
	if err != nil {
		return nil
	}
	target, err := c.peers.beginCall(c.getPeerKey(endpoint, protocol.ReadNeedle.Descriptor))
	if err != nil {
		return nil
	}
	read := &InlineRead{client: c, target: target, request: request}
	if conn := c.peers.takeIdle(target); conn != nil {
		read.beginPooled(conn, call, deadline)
	} else if m, _ := c.acquireMultiplexed(target); m.isOpen() {
		read.beginMultiplexed(m, call, deadline)
	} else {
		c.peers.endCall(target)
		return nil
	}
	return read
}

func (r *InlineRead) beginPooled(conn *pooledConn, call frame, deadline time.Time) {
	r.client.pooledCallCount.Add(1)
	var isReplyPending bool
	if r.err = writeFrame(conn.Stream, call); r.err == nil { // it fits into the buffer of an idle socket
		_ = conn.SetDeadline(deadline)
		r.reply, isReplyPending, r.err = conn.exchangeFrames(frame{})
		_ = conn.SetDeadline(time.Time{})
	}
	if isReplyPending && conn.unreadFrame.N == 0 {
		r.awaitReply = func(ctx context.Context) (frame, error) { return r.client.callPooled(ctx, r.target, conn, frame{}) }
	} else {
		r.client.returnPooled(r.target, conn, r.reply, isReplyPending, r.err)
	}
}

func (r *InlineRead) beginMultiplexed(m *multiplexedConn, request frame, deadline time.Time) {
	r.client.multiplexedCallCount.Add(1)
	call := m.startCall(request, false)
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case r.reply = <-call.replies:
		r.client.recordTraffic(r.target, r.reply, time.Since(call.startedAt))
		return
	case <-timer.C:
	case <-m.lifetime.Done():
	}
	r.awaitReply = func(ctx context.Context) (reply frame, err error) {
		if reply, err = call.awaitReply(ctx); err == nil {
			r.client.recordTraffic(r.target, reply, time.Since(call.startedAt))
		}
		return reply, err
	}
}

// IsAnswered reports whether FinishRead returns at once.
func (r *InlineRead) IsAnswered() bool { return r.err == nil && r.awaitReply == nil }

// FinishRead returns what CallRead would. It repeats a request whose reply was interrupted or whose connection was stale.
func (r *InlineRead) FinishRead(ctx context.Context) (data buffer.Ref, isHot bool, err error) {
	if r.awaitReply != nil {
		r.reply, r.err = r.awaitReply(ctx)
	}
	if r.client.peers.endCall(r.target); r.err != nil {
		return CallRead(ctx, r.client, r.target.endpoint, protocol.ReadNeedle, r.request)
	}
	var response protocol.ReadResponse
	if err = r.reply.getError(); err == nil {
		response, err = decodeMessage[protocol.ReadResponse](r.reply.message)
	}
	if err != nil {
		r.reply.payload.Release()
		return data, false, wrapError(protocol.ReadNeedle.Descriptor, r.target.endpoint, err)
	}
	return convertReadResponse(response, r.reply.payload, nil)
}
