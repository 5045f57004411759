package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// slowClientDelay is how long a write waits before its first call of Body.SpillToSpool.
	slowClientDelay = 20 * time.Millisecond
	// progressInterval is how often a blocked write is tried again afterwards. The kernel reports a socket as writable only
	// when much of its buffer has drained, which could hide a slow client's progress for longer than the Pace allows.
	progressInterval = time.Second
	// recordBufferSize holds the TLS records of a piece of 64 KiB.
	recordBufferSize = 80 << 10

	lineEnd = "\r\n"
)

// Body produces a response body.
type Body interface {
	// ReadPieces returns the next bytes, which stay valid until the next call. The caller may modify the list but
	// not the bytes. An error resets the connection.
	ReadPieces() ([][]byte, error)
	// SpillToSpool is called while the client is slow, with the length of the rest of those bytes, which may be zero. If it
	// returns true, the server stops using them, and the following results of ReadPieces start with a copy of them.
	SpillToSpool(unsentLength int) bool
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
	// bodyCounter is set by CountBodyBytes.
	bodyCounter *atomic.Uint64

	// records, unless nil, collects the output of TLS.
	records []byte

	// The fields below are reused so that a response allocates nothing.
	pending   [][]byte
	tlsRecord [1][]byte

	earlyResponse
}

// SetBody makes body, of length bytes, the body of the response to request. It may be called once per request.
func SetBody(request *fasthttp.RequestCtx, body Body, length int64) {
	conn := GetConn(request)
	request.Response.SetBodyStream((*bodyStream)(conn), int(length))
	conn.body, conn.bodyLength = body, length
}

// CountBodyBytes adds the bytes of the current Body to counter as the socket takes them.
func (c *Conn) CountBodyBytes(counter *atomic.Uint64) { c.bodyCounter = counter }

// bytesBody is a Body of one piece.
type bytesBody []byte

func (b bytesBody) ReadPieces() ([][]byte, error) { return [][]byte{b}, nil }
func (bytesBody) SpillToSpool(int) bool           { return false }
func (bytesBody) Close()                          {}

// bypassWriteBuffer turns a body that fits into fasthttp's write buffer into a Body. fasthttp does not flush while
// requests are pipelined, so Write would receive those bytes in place of the next response's header.
func bypassWriteBuffer(request *fasthttp.RequestCtx) {
	if response := &request.Response; !response.IsBodyStream() && len(response.Body()) == writeBufferSize {
		SetBody(request, bytesBody(response.SwapBody(nil)), writeBufferSize)
	}
}

// ResetResponse drops whatever a failed handler has set, and closes the connection after the next response, since the
// position in the request's body is unknown.
func ResetResponse(request *fasthttp.RequestCtx) {
	request.Response.Reset()
	conn := GetConn(request)
	conn.fields = conn.fields[:0]
	request.SetConnectionClose()
}

// AddField adds a header field to the current response, at a fraction of fasthttp's cost.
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
	if c.earlyPreamble != nil {
		return len(source), nil
	}
	c.header = append(c.header, source...)
	if c.body != nil || len(c.header) == 0 {
		return len(source), nil
	}
	c.downloadAllowance = c.listener.options.Pace.newDownloadAllowance()
	if _, err := c.sendPieces(nil); err != nil {
		return 0, err
	}
	return len(source), nil
}

// sendPieces sends the collected header and pieces, and returns the length of pieces less what the body took back.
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
	unsentLength := int(length)
	recordProgress := func(unsent [][]byte) {
		remaining := min(unsentLength, countBytes(unsent)) // the header may be unsent too
		if c.bodyCounter != nil && remaining < unsentLength {
			c.bodyCounter.Add(uint64(unsentLength - remaining))
		}
		unsentLength = remaining
	}
	offerBack := func(unsent [][]byte) [][]byte {
		if recordProgress(unsent); c.body == nil || !c.body.SpillToSpool(unsentLength) {
			return unsent
		}
		hasUnsentHeader := countBytes(unsent) > unsentLength
		if length, unsentLength = length-int64(unsentLength), 0; hasUnsentHeader {
			return unsent[:1]
		}
		return nil
	}
	var unsent [][]byte
	if c.usesTLS() {
		unsent, err = c.writeEncrypted(c.pending, offerBack)
	} else {
		unsent, err = c.writeSocket(c.pending, offerBack)
	}
	recordProgress(unsent)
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

func countBytes(pieces [][]byte) (byteCount int) {
	for _, piece := range pieces {
		byteCount += len(piece)
	}
	return byteCount
}

// writeEncrypted is writeSocket above TLS. It encrypts each piece before it waits for the client, so that no wait refers to a piece in unsent.
func (c *Conn) writeEncrypted(unsent [][]byte, offerBack func([][]byte) [][]byte) ([][]byte, error) {
	records := buffer.Get(recordBufferSize)
	defer records.Release()
	for len(unsent) > 0 {
		c.records = records.Bytes[:0]
		_, err := c.Conn.Write(unsent[0])
		c.tlsRecord[0], c.records, unsent = c.records, nil, unsent[1:]
		if err == nil {
			_, err = c.writeSocket(c.tlsRecord[:], func(encrypted [][]byte) [][]byte {
				unsent = offerBack(unsent)
				return encrypted
			})
		}
		if err != nil {
			return unsent, err
		}
	}
	return nil, nil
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

// writeSocket writes all of unsent under downloadAllowance. It modifies the list. While the client is slow, it passes
// the rest through handleStall. It returns what an error has left unsent.
func (c *Conn) writeSocket(unsent [][]byte, handleStall func([][]byte) [][]byte) ([][]byte, error) {
	count, _ := c.socket.TryWritePieces(unsent) // WritePieces returns any error again
	c.downloadAllowance.recordTransfer(count, 0)
	if unsent = discardSent(unsent, count); len(unsent) == 0 {
		return nil, nil
	}
	defer func() { _ = c.socket.SetWriteDeadline(time.Time{}) }()
	for interval := slowClientDelay; len(unsent) > 0; interval = progressInterval {
		start := time.Now()
		_ = c.socket.SetWriteDeadline(start.Add(min(c.downloadAllowance.remaining, interval)))
		count, err := c.socket.WritePieces(unsent)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return discardSent(unsent, count), err
		}
		if !c.downloadAllowance.recordTransfer(count, min(time.Since(start), progressInterval)) {
			return discardSent(unsent, count), ErrTooSlow
		}
		if unsent = discardSent(unsent, count); len(unsent) > 0 {
			unsent = handleStall(unsent)
		}
	}
	return nil, nil
}

// pacedSocket lies below TLS, because a TLS write cannot be resumed after a timeout.
type pacedSocket struct {
	net.Conn
	owner *Conn
}

func (s pacedSocket) Read(destination []byte) (int, error) {
	count, err := s.owner.readSocket(destination)
	if count > 0 && !s.owner.hasBegunHandshake {
		s.owner.hasBegunHandshake = true
		if s.owner.listener.options.startsHealthCheck(destination[:count]) {
			s.owner.plainHealthCheck = slices.Clone(destination[:count])
			return 0, io.EOF
		} else if s.owner.admitHandshake() != nil {
			return 0, io.EOF
		}
	}
	return count, err
}

func (s pacedSocket) Write(record []byte) (int, error) {
	if s.owner.records != nil {
		s.owner.records = append(s.owner.records, record...)
		return len(record), nil
	}
	s.owner.tlsRecord[0] = record
	if _, err := s.owner.writeSocket(s.owner.tlsRecord[:], func(unsent [][]byte) [][]byte { return unsent }); err != nil {
		return 0, err
	}
	return len(record), nil
}

// bodyStream is a Conn in the role of fasthttp's response body. fasthttp writes the header and calls WriteTo,
// which it skips for HEAD, and then Close.
type bodyStream Conn

func (*bodyStream) SupportsBodyWriteTo() bool { return true }

func (*bodyStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo writes to the connection that its argument wraps.
func (s *bodyStream) WriteTo(io.Writer) (sent int64, err error) {
	defer panics.Recover("request", &err)
	conn := (*Conn)(s)
	conn.downloadAllowance = conn.listener.options.Pace.newDownloadAllowance()
	for sent < conn.bodyLength {
		conn.Ticket.WaitForShare()
		pieces, err := conn.body.ReadPieces()
		if err != nil {
			conn.listener.options.ReportBodyError(err)
			conn.abort()
			return sent, err
		}
		length, err := conn.sendPieces(pieces)
		if err != nil {
			return sent, err
		}
		sent += length
		conn.Ticket.ChargeBytes(int(length))
	}
	return sent, nil
}

func (s *bodyStream) Close() error {
	conn := (*Conn)(s)
	body := conn.body
	defer body.Close()
	conn.body, conn.bodyCounter = nil, nil
	_, err := conn.Write(nil)
	return err
}
