package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/buffer"
)

// progressInterval is how often a blocked write is tried again. The kernel reports a socket as writable only when a
// third of its buffer, megabytes, has drained, which would hide a slow client's progress for longer than the Pace allows.
const progressInterval = time.Second

// minZeroCopyLength is the length below which a copy costs no more than the further system calls of a splice.
const minZeroCopyLength = 128 << 10

const lineEnd = "\r\n"

// Body produces a response body. If it is also a buffer.PageSharer, which then refers to the last result of
// ReadPieces, its pieces may be sent without a copy.
type Body interface {
	// ReadPieces returns the next bytes, which stay valid until the next call. The caller may modify the list but
	// not the bytes. An error resets the connection.
	ReadPieces() ([][]byte, error)
	// Close is called once, whether or not the body was sent.
	Close()
}

// output is the sending half of a Conn.
type output struct {
	// header collects fasthttp's writes while body is set, so that they share a system call with the first pieces.
	header []byte
	// sentPrefixLength bytes of the next header were sent by IsClientGone.
	sentPrefixLength int
	// fields holds the lines of AddField until the header is sent.
	fields            []byte
	body              Body
	bodyLength        int64
	downloadAllowance allowance

	// The fields below are reused so that a response allocates nothing.
	pending   [][]byte
	tlsRecord [1][]byte
}

// SetBody makes body, of length bytes, the body of the response to request. It may be called once per request.
func SetBody(request *fasthttp.RequestCtx, body Body, length int64) {
	conn := GetConn(request)
	request.Response.SetBodyStream((*bodyStream)(conn), int(length))
	conn.body, conn.bodyLength = body, length
}

// AddField adds a header field to the current response, at a fraction of fasthttp's cost. It cannot be removed again.
// Nothing is validated, so neither name nor value may come from a client.
func (c *Conn) AddField(name string, value []byte) {
	c.fields = append(append(c.fields, name...), ": "...)
	c.fields = append(append(c.fields, value...), lineEnd...)
}

// Write takes what fasthttp sends by itself.
func (c *Conn) Write(source []byte) (int, error) {
	if c.mustDropContinue && string(source) == continueResponse {
		c.mustDropContinue = false
		return len(source), nil
	}
	c.header = append(c.header, source...)
	if c.body != nil {
		return len(source), nil
	}
	c.downloadAllowance = c.listener.options.Pace.newAllowance()
	if _, err := c.sendPieces(nil); err != nil {
		return 0, err
	}
	return len(source), nil
}

// sendPieces sends the collected header and pieces, and returns the total length of pieces.
func (c *Conn) sendPieces(pieces [][]byte) (length int64, err error) {
	c.pending = c.pending[:0]
	if len(c.fields) > 0 && len(c.header) > 0 { // fasthttp writes a header at once, and ends it with an empty line
		c.header = append(append(c.header[:len(c.header)-len(lineEnd)], c.fields...), lineEnd...)
		c.fields = c.fields[:0]
	}
	if len(c.header) > 0 {
		c.pending, c.sentPrefixLength = append(c.pending, c.header[c.sentPrefixLength:]), 0
	}
	for _, piece := range pieces {
		if len(piece) > 0 {
			c.pending = append(c.pending, piece)
			length += int64(len(piece))
		}
	}
	if c.usesTLS() {
		for index := 0; index < len(c.pending) && err == nil; index++ {
			_, err = c.Conn.Write(c.pending[index])
		}
	} else {
		if length >= minZeroCopyLength && c.beginZeroCopy() {
			defer c.socket.EndZeroCopy()
		}
		err = c.writeSocket(c.pending)
	}
	if err != nil {
		c.abort()
	}
	clear(c.pending)
	c.header = c.header[:0]
	if cap(c.header) > MaxHeaderBytes {
		c.header = nil
	}
	return length, err
}

func (c *Conn) beginZeroCopy() bool {
	sharer, isSharer := c.body.(buffer.PageSharer)
	return isSharer && c.socket.SupportsZeroCopy() && sharer.SharePages() && c.socket.BeginZeroCopy(c.listener.pipes, len(c.header))
}

// awaitAcknowledgement waits under the Pace until the kernel holds no more output, and otherwise resets the connection.
func (c *Conn) awaitAcknowledgement() {
	remaining := c.listener.options.Pace.newAllowance()
	for held, interval := c.socket.CountUnacknowledged(), time.Millisecond; held > 0; interval = min(2*interval, checkInterval) {
		time.Sleep(interval)
		previous := held
		if held = c.socket.CountUnacknowledged(); !remaining.recordTransfer(previous-held, interval) {
			c.abort()
			return
		}
	}
}

// discardSent returns pieces without their first count bytes. It modifies the list.
func discardSent(pieces [][]byte, count int) [][]byte {
	for len(pieces) > 0 && count >= len(pieces[0]) {
		count -= len(pieces[0])
		pieces = pieces[1:]
	}
	if count > 0 {
		pieces[0] = pieces[0][count:]
	}
	return pieces
}

// writeSocket writes all of unsent under downloadAllowance. It modifies the list.
func (c *Conn) writeSocket(unsent [][]byte) error {
	count, _ := c.socket.TryWritePieces(unsent) // WritePieces meets any error again
	c.downloadAllowance.recordTransfer(count, 0)
	if unsent = discardSent(unsent, count); len(unsent) == 0 {
		return nil
	}
	defer func() { _ = c.socket.SetWriteDeadline(time.Time{}) }()
	for len(unsent) > 0 {
		start := time.Now()
		_ = c.socket.SetWriteDeadline(start.Add(min(c.downloadAllowance.remaining, progressInterval)))
		count, err := c.socket.WritePieces(unsent)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		unsent = discardSent(unsent, count)
		if !c.downloadAllowance.recordTransfer(count, min(time.Since(start), progressInterval)) {
			return ErrTooSlow
		}
	}
	return nil
}

// pacedSocket lies below TLS, because a TLS write cannot be resumed after a timeout.
type pacedSocket struct {
	net.Conn
	owner *Conn
}

func (s pacedSocket) Write(record []byte) (int, error) {
	s.owner.tlsRecord[0] = record
	if err := s.owner.writeSocket(s.owner.tlsRecord[:]); err != nil {
		return 0, err
	}
	return len(record), nil
}

// bodyStream is a Conn in the role of fasthttp's response body. fasthttp writes the header and calls WriteTo,
// which it skips for HEAD, and then Close.
type bodyStream Conn

func (*bodyStream) SupportsBodyWriteTo() bool { return true }

func (*bodyStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo writes to the connection that lies behind its argument.
func (s *bodyStream) WriteTo(io.Writer) (sent int64, err error) {
	conn := (*Conn)(s)
	conn.downloadAllowance = conn.listener.options.Pace.newAllowance()
	for sent < conn.bodyLength {
		pieces, err := conn.body.ReadPieces()
		if err != nil {
			conn.abort()
			return sent, err
		}
		length, err := conn.sendPieces(pieces)
		if err != nil {
			return sent, err
		}
		sent += length
	}
	return sent, nil
}

func (s *bodyStream) Close() error {
	conn := (*Conn)(s)
	body := conn.body
	defer body.Close()
	conn.body = nil
	_, err := conn.Write(nil)
	return err
}
