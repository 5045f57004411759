package httpserver

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/valyala/fasthttp"
)

// tlsRecordSize bounds one TLS write, which cannot be resumed after a timeout.
const tlsRecordSize = 16 << 10

// Body produces a response body.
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
	header     []byte
	body       Body
	bodyLength int64

	// The fields below are reused so that a response allocates nothing.
	pending [][]byte
	unsent  [][]byte
}

// SetBody makes body, of length bytes, the body of the response to request. It may be called once per request.
func SetBody(request *fasthttp.RequestCtx, body Body, length int64) {
	conn := GetConn(request)
	request.Response.SetBodyStream((*bodyStream)(conn), int(length))
	conn.body, conn.bodyLength = body, length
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
	downloadAllowance := c.listener.options.Pace.newAllowance()
	if _, err := c.sendPieces(nil, &downloadAllowance); err != nil {
		return 0, err
	}
	return len(source), nil
}

// sendPieces sends the collected header and pieces, and returns the total length of pieces.
func (c *Conn) sendPieces(pieces [][]byte, downloadAllowance *allowance) (length int64, err error) {
	c.pending = c.pending[:0]
	if len(c.header) > 0 {
		c.pending = append(c.pending, c.header)
	}
	for _, piece := range pieces {
		if len(piece) > 0 {
			c.pending = append(c.pending, piece)
			length += int64(len(piece))
		}
	}
	c.unsent = c.pending
	if !c.usesTLS() {
		count, _ := c.socket.TryWritePieces(c.unsent) // sendWithDeadlines meets any error again
		c.discardSent(count)
	}
	if len(c.unsent) > 0 {
		if err = c.sendWithDeadlines(downloadAllowance); err != nil {
			c.abort()
		}
	}
	clear(c.pending)
	c.header = c.header[:0]
	if cap(c.header) > MaxHeaderBytes {
		c.header = nil
	}
	return length, err
}

func (c *Conn) discardSent(count int) {
	for len(c.unsent) > 0 && count >= len(c.unsent[0]) {
		count -= len(c.unsent[0])
		c.unsent = c.unsent[1:]
	}
	if count > 0 {
		c.unsent[0] = c.unsent[0][count:]
	}
}

func (c *Conn) sendWithDeadlines(downloadAllowance *allowance) error {
	defer func() { _ = c.socket.SetWriteDeadline(time.Time{}) }()
	for len(c.unsent) > 0 {
		start := time.Now()
		var count int
		var err error
		if !c.usesTLS() {
			// Short deadlines credit progress when it happens, not at the end of the allowance.
			_ = c.socket.SetWriteDeadline(start.Add(min(downloadAllowance.remaining, time.Second)))
			count, err = c.socket.WritePieces(c.unsent)
		} else {
			_ = c.socket.SetWriteDeadline(start.Add(downloadAllowance.remaining))
			count, err = c.Conn.Write(c.unsent[0][:min(len(c.unsent[0]), tlsRecordSize)])
		}
		c.discardSent(count)
		if err != nil && (c.usesTLS() || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		if !downloadAllowance.recordTransfer(count, time.Since(start)) {
			return ErrTooSlow
		}
	}
	return nil
}

// bodyStream is a Conn in the role of fasthttp's response body. fasthttp writes the header and calls WriteTo,
// which it skips for HEAD, and then Close.
type bodyStream Conn

func (*bodyStream) SupportsBodyWriteTo() bool { return true }

func (*bodyStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo writes to the connection that lies behind its argument.
func (s *bodyStream) WriteTo(io.Writer) (sent int64, err error) {
	conn := (*Conn)(s)
	downloadAllowance := conn.listener.options.Pace.newAllowance()
	for sent < conn.bodyLength {
		pieces, err := conn.body.ReadPieces()
		if err != nil {
			conn.abort()
			return sent, err
		}
		length, err := conn.sendPieces(pieces, &downloadAllowance)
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
