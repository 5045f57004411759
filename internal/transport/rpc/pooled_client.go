package rpc

import (
	"context"
	"errors"
	"io"
	"os"
	"time"
)

// acquirePooled returns nil if the call has to use the multiplexed connection.
func (c *Client) acquirePooled(ctx context.Context, target *peer) (conn *pooledConn, isReused bool, err error) {
	if conn = c.peers.takeIdle(target); conn != nil || !target.isBudgeted {
		return conn, true, nil
	}
	type outcome struct {
		conn *pooledConn
		err  error
	}
	dialled, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	go func() {
		conn, err := c.dialPooled(target)
		if err != nil {
			c.peers.releasePooled(target, nil, err)
		}
		select {
		case dialled <- outcome{conn, err}:
		case <-returned:
			if err == nil {
				c.peers.releasePooled(target, conn, nil)
			}
		}
	}()
	c.handshakeWaitCount.Add(1)
	select {
	case result := <-dialled:
		return result.conn, false, result.err
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}

func (c *Client) callPooled(ctx context.Context, target *peer, conn *pooledConn, request frame) (frame, error) {
	if request.name != "" {
		c.pooledCallCount.Add(1)
	}
	reply, isReplyPending, err := conn.performRoundTrip(ctx, request)
	c.returnPooled(target, conn, reply, isReplyPending, err)
	return reply, err
}

func (c *Client) returnPooled(target *peer, conn *pooledConn, reply frame, isReplyPending bool, err error) {
	if conn.traffic += callTraffic + c.weighReply(target.peerKey, reply); isReplyPending {
		go func() {
			c.peers.releasePooled(target, conn, runInterruptibly(c.lifetime, conn, conn.discardReply))
		}()
	} else {
		c.peers.releasePooled(target, conn, err)
	}
}

// performRoundTrip returns as soon as ctx ends. After an error the stream is unusable, unless isReplyPending is set and
// discardReply succeeds.
func (s *Stream) performRoundTrip(ctx context.Context, request frame) (reply frame, isReplyPending bool, err error) {
	stopInterrupt := context.AfterFunc(ctx, func() {
		_ = s.SetDeadline(expiredDeadline)
		s.interrupted <- struct{}{}
	})
	reply, isReplyPending, err = s.exchangeFrames(request)
	if !stopInterrupt() {
		<-s.interrupted
		_ = s.SetDeadline(time.Time{})
	}
	return reply, isReplyPending, err
}

// exchangeFrames sends request and reads the reply. With an empty request, it reads the reply to the previous one.
func (s *Stream) exchangeFrames(request frame) (reply frame, isReplyPending bool, err error) {
	if request.name != "" {
		if err = writeFrame(s, request); err != nil {
			return reply, false, err
		}
	}
	if err = s.awaitFrame(); err == nil {
		reply, err = readFrame(&s.unreadFrame)
	}
	return reply, errors.Is(err, os.ErrDeadlineExceeded), err
}

// awaitFrame sets unreadFrame to the next frame, unless it holds the rest of one.
func (s *Stream) awaitFrame() error {
	if s.unreadFrame.N > 0 {
		return nil
	}
	header, err := s.reader.Peek(frameHeaderSize)
	if err == nil {
		nameLength, messageLength, payloadLength := parseFrameLengths(header)
		s.unreadFrame = io.LimitedReader{R: s.reader, N: int64(frameHeaderSize + nameLength + messageLength + payloadLength)}
	}
	return err
}

func (s *Stream) discardReply() error {
	_ = s.SetDeadline(time.Now().Add(replyTimeout))
	if err := s.awaitFrame(); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, &s.unreadFrame, s.unreadFrame.N)
	return errors.Join(err, s.SetDeadline(time.Time{}))
}
