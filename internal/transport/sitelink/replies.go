package sitelink

import (
	"sync"
	"time"
)

// maxReplyDelay is how long the reply to a message's last frame may wait for the status that confirms the message, so that both
// take one packet. It is well below the lateness at which a record is resent. See journal/decisions/gateway/upload-work.md.
const maxReplyDelay = 5 * time.Millisecond

// replyPolicy delays a stream's replies while its urgent statuses follow its messages within maxReplyDelay.
type replyPolicy struct {
	// completedAt is the arrival of the first message since the last urgent status, or zero.
	completedAt time.Time
	isPrompt    bool
	// delayedConn, unless nil, may have a delayed reply.
	delayedConn *inboundConn
}

func (p *replyPolicy) recordUrgentStatus() {
	if !p.completedAt.IsZero() {
		*p = replyPolicy{isPrompt: time.Since(p.completedAt) < maxReplyDelay}
	}
}

// delayReply takes a frame that completes a message, and reports whether conn has taken over its replyAccepted.
func (r *Receiver) delayReply(stream *inboundStream, conn *inboundConn) (isDelayed bool) {
	r.mutex.Lock()
	policy := &stream.replies
	if policy.completedAt.IsZero() {
		policy.completedAt = time.Now()
	}
	previous := policy.delayedConn
	policy.delayedConn = nil
	if isDelayed = policy.isPrompt && !stream.isLossy && time.Since(policy.completedAt) < maxReplyDelay; isDelayed {
		policy.delayedConn = conn
	}
	r.mutex.Unlock()
	if previous != nil && previous != conn {
		previous.flushReplies()
	}
	if isDelayed {
		conn.delayAcceptance()
	}
	return isDelayed
}

// inboundConn is the relay's end of a connection. A write blocks only if the sender has stopped reading but goes on sending.
type inboundConn struct {
	Conn

	mutex sync.Mutex
	// delayedFrames has the arrival times of the accepted frames without a reply. timer runs while it is not empty.
	delayedFrames   []time.Time
	delayedStatuses []byte
	timer           *time.Timer
	output          []byte
}

func (c *inboundConn) delayAcceptance() {
	arrivedAt := time.Now().Add(-getInputDelay(c.GetSendState().InputAge))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.delayedFrames = append(c.delayedFrames, arrivedAt); c.timer == nil {
		c.timer = time.AfterFunc(maxReplyDelay, c.flushReplies)
	} else if len(c.delayedFrames) == 1 {
		c.timer.Reset(maxReplyDelay)
	}
}

func (c *inboundConn) flushReplies() { c.writeReply(nil) }

func (c *inboundConn) writeReply(encoded []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeLocked(encoded)
}

// writeStatus lets a status that is not urgent wait with the delayed replies, if there are any.
func (c *inboundConn) writeStatus(encoded []byte, isUrgent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isUrgent && len(c.delayedFrames) > 0 {
		c.delayedStatuses = append(c.delayedStatuses, encoded...)
	} else {
		c.writeLocked(encoded)
	}
}

// writeLocked sends the delayed replies and statuses, and then encoded. It reports their delay as the host's.
func (c *inboundConn) writeLocked(encoded []byte) {
	c.output = c.output[:0]
	if len(c.delayedFrames) > 0 {
		c.timer.Stop()
	}
	for _, arrivedAt := range c.delayedFrames {
		c.output = append(append(c.output, encodeHostDelay(time.Since(arrivedAt))...), replyAccepted)
	}
	c.output = append(append(c.output, c.delayedStatuses...), encoded...)
	if c.delayedFrames, c.delayedStatuses = c.delayedFrames[:0], c.delayedStatuses[:0]; len(c.output) > 0 {
		_ = c.WriteBuffers(c.output) // a broken connection also fails the next read
	}
}
