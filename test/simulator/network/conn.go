package network

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// The defaults of Linux.
const (
	windowBytes                  = 4 << 20
	minRetransmissionTimeout     = 200 * time.Millisecond
	maxRetransmissionTimeout     = 2 * time.Minute
	defaultUnacknowledgedTimeout = 15 * time.Minute
)

// segment is one write, or the FIN if data is nil.
type segment struct {
	data      []byte
	arrivesAt time.Time
}

// direction is the reading or the writing side of a conn. One goroutine at a time may wait on it.
type direction struct {
	changed  wakeup.Signal
	deadline time.Time
}

// conn is one end of a connection.
type conn struct {
	host           *Host
	port           uint16
	peer           *conn
	reader, writer direction
	// failure ends all reads and writes.
	failure error

	// While inFlight is not empty, a timer for deliverSegments is pending.
	inFlight                       []segment
	backoff, unacknowledgedTimeout time.Duration
	// unreadBytes have been written here, and not read by peer.
	unreadBytes int

	input         [][]byte
	inputAt       time.Time
	hasInputEnded bool
}

var _ socket.Emulated = (*conn)(nil)

func (h *Host) newConn(port uint16) *conn {
	created := &conn{host: h, port: port, unacknowledgedTimeout: defaultUnacknowledgedTimeout, inputAt: time.Now()}
	created.reader.changed, created.writer.changed = wakeup.NewSignal(), wakeup.NewSignal()
	h.conns = append(h.conns, created)
	return created
}

func (c *conn) waitUntil(side *direction, isReady func() bool) error {
	for {
		var expired <-chan time.Time
		switch {
		case c.failure != nil:
			return c.failure
		case !side.deadline.IsZero() && time.Until(side.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case !side.deadline.IsZero():
			expired = time.After(time.Until(side.deadline))
		}
		select {
		case <-side.changed:
		case <-expired:
		}
	}
}

func (c *conn) Read(destination []byte) (count int, err error) {
	if err := c.waitUntil(&c.reader, func() bool { return c.HasInput() || c.hasInputEnded }); err != nil {
		return 0, newError("read", err)
	}
	if !c.HasInput() {
		return 0, io.EOF
	}
	for c.HasInput() && count < len(destination) {
		copied := copy(destination[count:], c.input[0])
		if count, c.input[0] = count+copied, c.input[0][copied:]; len(c.input[0]) == 0 {
			c.input = slices.Delete(c.input, 0, 1)
		}
	}
	c.peer.unreadBytes -= count
	c.peer.writer.changed.Notify()
	return count, nil
}

func (c *conn) Write(source []byte) (count int, err error) {
	for count < len(source) {
		if err := c.waitUntil(&c.writer, func() bool { return c.unreadBytes < windowBytes }); err != nil {
			return count, newError("write", err)
		}
		data := bytes.Clone(source[count:min(len(source), count+windowBytes-c.unreadBytes)])
		if rate := c.host.CorruptionRate; rate > 0 && c.host.isInternalPath(c.peer.host) && rand.Float64() < rate {
			data[len(data)-1] ^= 1 << rand.N(8)
		}
		count, c.unreadBytes = count+len(data), c.unreadBytes+len(data)
		c.sendSegment(data)
	}
	return count, nil
}

func (c *conn) sendSegment(data []byte) {
	delay := c.host.drawDelay(c.peer.host)
	if c.inFlight = append(c.inFlight, segment{data, time.Now().Add(delay)}); len(c.inFlight) == 1 {
		startTimer(delay, c.deliverSegments)
	}
}

func (c *conn) deliverSegments() {
	for ; len(c.inFlight) > 0; c.inFlight = slices.Delete(c.inFlight, 0, 1) {
		next, peer := c.inFlight[0], c.peer
		switch lateness := time.Since(next.arrivesAt); {
		case lateness < 0:
			startTimer(-lateness, c.deliverSegments)
			return
		case lateness >= c.unacknowledgedTimeout:
			c.abort(syscall.ETIMEDOUT)
			startTimer(keepAliveTimeout, func() { peer.abort(syscall.ETIMEDOUT) })
			return
		case !c.host.canReach(peer.host) || peer.failure != nil && !peer.host.canReach(c.host):
			c.backoff = min(max(2*c.backoff, minRetransmissionTimeout), maxRetransmissionTimeout)
			startTimer(min(c.backoff, c.unacknowledgedTimeout-lateness), c.deliverSegments)
			return
		case peer.failure != nil:
			c.abort(syscall.ECONNRESET)
			return
		case next.data == nil:
			peer.hasInputEnded = true
		default:
			peer.input, peer.inputAt = append(peer.input, next.data), time.Now()
		}
		c.backoff = 0
		peer.reader.changed.Notify()
	}
}

// abort ends this side of the connection and discards what it has yet to deliver.
func (c *conn) abort(cause error) {
	c.inFlight = nil
	c.setFailure(cause)
}

func (c *conn) setFailure(cause error) {
	if c.failure == nil {
		c.failure, c.input = cause, nil
		c.reader.changed.Notify()
		c.writer.changed.Notify()
	}
}

func (c *conn) Close() error {
	if c.failure == nil {
		c.sendSegment(nil)
	}
	c.setFailure(net.ErrClosed)
	c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
	return nil
}

func (c *conn) HasInput() bool { return len(c.input) > 0 }

func (c *conn) GetState() socket.State {
	state := socket.State{InputAge: time.Since(c.inputAt)}
	if c.failure != nil {
		state.Peer = socket.PeerReset
	} else if c.hasInputEnded {
		state.Peer = socket.PeerFinished
	}
	return state
}

// GetSendState reports no congestion, since the network has no limit on bandwidth.
func (c *conn) GetSendState() socket.SendState {
	return socket.SendState{WindowBytes: windowBytes, IdleWindowBytes: windowBytes, IsBackingOff: c.backoff > 2*minRetransmissionTimeout}
}

func (c *conn) SetUnacknowledgedTimeout(timeout time.Duration) { c.unacknowledgedTimeout = timeout }

func (d *direction) setDeadline(deadline time.Time) error {
	d.deadline = deadline
	d.changed.Notify()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error { return c.reader.setDeadline(deadline) }

func (c *conn) SetWriteDeadline(deadline time.Time) error { return c.writer.setDeadline(deadline) }

func (c *conn) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.host.Address, c.port))
}

func (c *conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }
