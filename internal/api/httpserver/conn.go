package httpserver

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	// checkInterval is how often a blocked body read asks whether it should go on.
	checkInterval = 200 * time.Millisecond
	// lingerTimeout is how long input is discarded after a refusal.
	lingerTimeout = 2 * time.Second
)

// Conn is a client's connection. Apart from Close, only the goroutine that serves it may use it.
type Conn struct {
	// Trace and Scratch are for the handler of the current request, which then needs no allocation.
	Trace   requesttrace.Trace
	Scratch [16]byte
	// Ticket is that of the current request, to which the bytes of its bodies are charged.
	Ticket admission.Ticket
	// API and IsResumableUpload are for Options.HandleMalformed, which gets no header if the first byte of a body does not arrive.
	API               any
	IsResumableUpload bool
	// Tenant, TokenName and BucketName attribute the current request in metrics and logs.
	Tenant     cluster.TenantID
	TokenName  string
	BucketName string
	// AccessKey names the key whose revocation ends the current response's body.
	AccessKey string

	// Conn is socket, or the TLS connection above it.
	net.Conn
	socket   *socket.Conn
	listener *listener

	// readDeadline is the deadline that fasthttp asked for. armedDeadline is the socket's, which may be earlier:
	// moving a timer twice per request costs more than an occasional early timeout.
	readDeadline, armedDeadline time.Time
	// currentDeadline is that of the readUntil in progress.
	currentDeadline time.Time
	// checkUpload is set while a request body is read, under uploadAllowance instead of readDeadline.
	checkUpload      func() error
	uploadAllowance  allowance
	uploadErr        error
	hasUnreadInput   atomic.Bool
	mustDropContinue bool
	// isAwaitingBody makes the read of a body's first byte precede checkUpload, whose failure there closes the connection.
	// The handler can refuse a body that has arrived and keep the connection, however long this process was paused.
	isAwaitingBody bool
	// isUsed is set by the first byte of the first request.
	isUsed bool
	// hasBegunHandshake is set by the first byte of a TLS connection.
	hasBegunHandshake bool
	// plainHealthCheck has the first bytes, if those were a health check in place of a handshake.
	plainHealthCheck []byte
	// isReadingHeader is set from a request's first byte to the end of its header.
	isReadingHeader bool
	// request is the object into which fasthttp parses every request of the connection, or nil before the first.
	request *fasthttp.Request
	// readyAt is when the server last stopped waiting for something other than the CPU: a response or a connection slot.
	readyAt time.Time
	// A connection without a regular slot has one of the reserve, and reached the accept queue at arrivedAt.
	hasRegularSlot bool
	arrivedAt      time.Time
	// idleSince is a timestamp of the listener, or zero while the connection may not be evicted.
	idleSince atomic.Int64
	// silentElement is that of listener.silent, whose mutex guards it.
	silentElement *list.Element
	// readBytes counts the socket's input. processedBytes is its value when the server last asked for more.
	readBytes      int64
	processedBytes atomic.Int64

	output
}

func newConn(accepted net.Conn, owner *listener) *Conn {
	conn := &Conn{socket: socket.Wrap(accepted), listener: owner}
	conn.Trace.IsShedding = owner.options.Scheduler.IsShedding
	conn.socket.LimitUnsentBytes(maxUnsentBytes)
	if conn.Conn = conn.socket; conn.usesTLS() {
		conn.Conn = tls.Server(pacedSocket{conn.socket, conn}, owner.options.TLS)
		conn.downloadAllowance = owner.options.Pace.newDownloadAllowance() // for the handshake
	}
	return conn
}

func (c *Conn) usesTLS() bool { return c.listener.options.TLS != nil && c.plainHealthCheck == nil }

// GetConn returns the connection of a request that Serve received.
func GetConn(request *fasthttp.RequestCtx) *Conn { return request.Conn().(*Conn) }

// SetReadDeadline is called by fasthttp before each request, and so ends the state of the previous one.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline, c.checkUpload, c.uploadErr, c.API, c.IsResumableUpload = deadline, nil, nil, nil, false
	c.Tenant, c.TokenName, c.BucketName, c.AccessKey = cluster.DefaultTenant, "", "", ""
	c.Ticket = admission.Ticket{}
	c.Trace.IsBatch.Store(false)
	c.Trace.SetQueueBudget(0)
	if c.hasUnreadInput.Load() {
		c.hasUnreadInput.Store(false)
	}
	return nil
}

// BeginUpload puts the rest of the request under the server's Pace. Reads fail with the error of check, which is
// called before each read and every 200 ms during one.
func (c *Conn) BeginUpload(check func() error) {
	c.checkUpload, c.uploadAllowance, c.isAwaitingBody = check, c.listener.options.Pace.newUploadAllowance(), false
}

func (c *Conn) Read(destination []byte) (int, error) {
	if !c.isUsed {
		return c.readFirstBytes(destination)
	}
	if c.isReadingHeader {
		c.dropParsedFields() // of an incomplete header, which fasthttp parses again
	}
	if c.checkUpload == nil {
		return c.readUntil(destination, c.readDeadline)
	}
	c.Ticket.WaitForShare()
	for c.uploadErr == nil {
		if c.isAwaitingBody {
			c.isAwaitingBody = false
		} else if c.uploadErr = c.checkUpload(); c.uploadErr != nil {
			break
		}
		start := time.Now()
		count, err := c.readUntil(destination, start.Add(min(c.uploadAllowance.remaining, checkInterval)))
		// Time beyond the read's deadline is a pause of this process, and is not deducted from uploadAllowance.
		if !c.uploadAllowance.recordTransfer(count, min(time.Since(start), checkInterval)) {
			c.uploadErr = ErrTooSlow
		}
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			c.Ticket.ChargeBytes(count)
			return count, err
		}
	}
	return 0, c.uploadErr
}

// readFirstBytes ends an unused connection silently. fasthttp would send 408, which a client's pool would take for the
// response to its first request.
func (c *Conn) readFirstBytes(destination []byte) (int, error) {
	count, err := c.readUntil(destination[:min(len(destination), maxRetainedHeaderBytes)], c.readDeadline)
	if c.plainHealthCheck != nil && len(c.plainHealthCheck) <= len(destination) {
		c.Conn, count, err = c.socket, copy(destination, c.plainHealthCheck), nil
	} else if count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, io.EOF
	}
	c.isUsed, c.readDeadline = true, time.Now().Add(c.listener.options.HeaderTimeout)
	return count, err
}

// GetUploadError returns why the server ended an upload: ErrTooSlow, or the error of BeginUpload's check.
// fasthttp's body stream does not always pass it on.
func (c *Conn) GetUploadError() error { return c.uploadErr }

func (c *Conn) readUntil(destination []byte, deadline time.Time) (int, error) {
	if c.currentDeadline = deadline; c.usesTLS() {
		return c.Conn.Read(destination)
	}
	return c.readSocket(destination)
}

// readSocket reads until currentDeadline. It lies below TLS, because a handshake cannot be resumed after a timeout.
func (c *Conn) readSocket(destination []byte) (int, error) {
	deadline := c.currentDeadline
	needsArming := c.armedDeadline.IsZero() || c.armedDeadline.After(deadline)
	for {
		if needsArming {
			c.armedDeadline = deadline
			_ = c.socket.SetReadDeadline(deadline) // on a closed socket the read fails too
		}
		c.processedBytes.Store(c.readBytes)
		count, err := c.socket.Read(destination)
		if c.readBytes += int64(count); count > 0 && c.readBytes == int64(count) {
			c.listener.recordFirstInput(c)
		}
		if err == nil || count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if c.armedDeadline.Equal(deadline) {
			if !c.socket.HasInput() {
				return 0, err
			}
			// This process was paused or starved past the deadline. A 408 would report a client error, which is not retried.
			deadline = time.Now().Add(checkInterval)
			c.currentDeadline = deadline
		}
		needsArming = true
	}
}

// GetState returns the kernel's view of the connection. At the start of a handler, its InputAge is the time that the
// request has spent in the accept queue, the socket and the scheduler. It excludes the wait behind earlier responses.
func (c *Conn) GetState() socket.State {
	state := c.socket.GetState()
	if state.InputAge > 0 {
		state.InputAge = min(state.InputAge, time.Since(c.readyAt))
	}
	return state
}

// hasUnprocessedInput also covers a request that has left the socket, but whose goroutine has not parsed it yet.
func (c *Conn) hasUnprocessedInput() bool {
	return c.processedBytes.Load() < c.socket.GetState().ReceivedBytes || c.socket.HasInput()
}

// trackState is called by fasthttp at the first byte of a request and after its response.
func trackState(served net.Conn, state fasthttp.ConnState) {
	c := served.(*Conn)
	if c.isReadingHeader = state == fasthttp.StateActive; state == fasthttp.StateIdle {
		c.readyAt = time.Now()
		c.idleSince.Store(c.listener.getTimestamp())
	} else if c.hasRegularSlot { // in the reserve, a slow header counts as idle
		c.idleSince.Store(0)
	}
}

// ExpectUnreadInput says that the client may still be sending the current request. If the connection is closed
// after the response, input is discarded for a while first. Otherwise the kernel would answer it with a reset,
// and the client could lose the response.
func (c *Conn) ExpectUnreadInput() { c.hasUnreadInput.Store(true) }

// Close closes the socket, without TLS's closing alert: it could block, and every response has a length.
func (c *Conn) Close() error {
	defer c.listener.removeConn(c)
	c.processedBytes.Store(math.MaxInt64)
	c.idleSince.Store(c.listener.getTimestamp())
	tcp, isTCP := c.socket.Conn.(*net.TCPConn)
	if isTCP && c.hasUnreadInput.Swap(false) && tcp.CloseWrite() == nil {
		_ = tcp.SetReadDeadline(time.Now().Add(lingerTimeout))
		c.socket.DiscardInput()
	}
	if isTCP && c.socket.CountUnsent() > 0 && tcp.CloseWrite() == nil {
		c.drainOutput()
	}
	return c.socket.Close()
}

// drainOutput waits under downloadAllowance until the kernel has sent the last response. Linux gives up a closed socket
// after a few minutes without a receive window, which is less than a download may pause.
func (c *Conn) drainOutput() {
	for unsent, interval := c.socket.CountUnsent(), time.Millisecond; unsent > 0; interval = min(2*interval, progressInterval) {
		select {
		case <-c.listener.stopped: // the only case in which another goroutine calls Close
			return
		default:
			time.Sleep(interval)
		}
		previous := unsent
		if unsent = c.socket.CountUnsent(); !c.downloadAllowance.recordTransfer(previous-unsent, interval) {
			c.abort()
			return
		}
	}
}

// abort resets the connection, which also drops what the kernel has not sent yet.
func (c *Conn) abort() {
	if tcp, isTCP := c.socket.Conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0)
	}
	_ = c.socket.Close()
}
