package rpc

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// InlineRead is a call of protocol.ReadNeedle that began on its caller's goroutine, without a context or a timer.
type InlineRead struct {
	client  *Client
	target  *peer
	request protocol.ReadRequest
	reply   frame
	err     error
	// awaited is set if no part of the reply was read by the deadline.
	awaited *Stream
}

// BeginRead sends request on an idle connection, and waits for the reply until deadline. It returns nil if there is no
// such connection. Otherwise the caller must call FinishRead once, on any goroutine.
func (c *Client) BeginRead(endpoint cluster.Endpoint, request protocol.ReadRequest, deadline time.Time) *InlineRead {
	call, err := encodeRequest(protocol.ReadNeedle, request)
	if err != nil {
		return nil
	}
	target, stream := c.peers.takeIdleOf(c.getPeerKey(endpoint, protocol.ReadNeedle.Descriptor))
	if stream == nil {
		return nil
	}
	c.pooledCallCount.Add(1)
	read := &InlineRead{client: c, target: target, request: request}
	var isReplyPending bool
	if read.err = writeFrame(stream, call); read.err == nil { // it fits into the buffer of an idle socket
		_ = stream.SetDeadline(deadline)
		read.reply, isReplyPending, read.err = stream.exchangeFrames(frame{})
		_ = stream.SetDeadline(time.Time{})
	}
	if isReplyPending && stream.unreadFrame.N == 0 {
		read.awaited = stream
	} else {
		c.returnPooled(target, stream, isReplyPending, read.err)
	}
	return read
}

// IsAnswered reports whether FinishRead returns at once.
func (r *InlineRead) IsAnswered() bool { return r.err == nil }

// FinishRead returns what CallRead would. It repeats a request whose reply was interrupted or whose connection was stale.
func (r *InlineRead) FinishRead(ctx context.Context) (data buffer.Ref, isHot bool, err error) {
	if r.awaited != nil {
		r.reply, r.err = r.client.callPooled(ctx, r.target, r.awaited, frame{})
	}
	if r.err != nil {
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

// takeIdleOf is takeIdle for a caller that never dials.
func (t *peerTable) takeIdleOf(key peerKey) (*peer, *Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if target := t.peers[key]; target != nil && len(target.idle) > 0 {
		return target, t.unlinkIdleLocked(target, len(target.idle)-1)
	}
	return nil, nil
}
