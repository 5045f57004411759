package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	receiveBufferSize = 128 << 10
	maxReplySize      = 4 << 20
	// maxIdleTime is below any server's idle timeout, so that a request never races with the server's close.
	maxIdleTime = 5 * time.Second
)

// Request is one HTTP request.
type Request struct {
	Method, Path string
	// Header holds extra header lines, each ending in CRLF.
	Header  string
	Payload *Payload
	// callerKey repeats the Idempotency-Key of Header if the Go client should send it instead of its own.
	callerKey string
	// onResponse, if set, reads the response's header for Server.Call.
	onResponse func(*fasthttp.ResponseHeader)
}

// StatusError is an unexpected HTTP status.
type StatusError int

func (e StatusError) Error() string { return "status " + strconv.Itoa(int(e)) }

// Server is an HTTP/1.1 client for one server. It exists because net/http and fasthttp spend more CPU on a response
// than the servers under test do: here one goroutine writes, reads and verifies, in the buffer that the kernel filled.
type Server struct {
	URL           string
	host, address string
	isTLS         bool
	timeout       time.Duration
	// hasSlowLink keeps the kernel from receiving megabytes ahead of a slow reader, which no slow link would deliver.
	hasSlowLink bool
	// isAvoided is set while the server is excluded or fails health checks.
	isAvoided atomic.Bool
	// goClient, if set, sends the requests instead, to gateways of its choice.
	goClient *client.Client
	// s3Target, if set, signs the requests.
	s3Target     *S3Target
	dialer       Dialer
	uploadTokens uploadtoken.Pool

	mutex sync.Mutex
	idle  []idleConnection // most recently used last
}

type idleConnection struct {
	net.Conn
	since time.Time
}

func newServer(rawURL string, timeout time.Duration) (*Server, error) {
	parsed, err := validation.ParseServerURL(rawURL)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	return &Server{URL: rawURL, host: parsed.Host, address: address, isTLS: parsed.Scheme == "https", timeout: timeout}, nil
}

// exchange is the reusable memory of one request.
type exchange struct {
	head   []byte
	reader *bufio.Reader
	header fasthttp.ResponseHeader
}

var exchangePool = sync.Pool{New: func() any { return &exchange{reader: bufio.NewReaderSize(nil, receiveBufferSize)} }}

// headerHandler inspects a response header and returns the destination of the body.
type headerHandler func(*fasthttp.ResponseHeader) (io.Writer, error)

// Call sends request and requires a 2xx status. It decodes the JSON body into reply, unless reply is nil.
func (s *Server) Call(request Request, reply any) error {
	body, err := s.fetchBody(request)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

func (s *Server) fetchBody(request Request) ([]byte, error) {
	var body limitedBuffer
	var status int
	err := s.send(request, func(header *fasthttp.ResponseHeader) (io.Writer, error) {
		if status = header.StatusCode(); request.onResponse != nil {
			request.onResponse(header)
		}
		return &body, nil
	})
	if err == nil && status/100 != 2 {
		err = fmt.Errorf("%w: %.300q", StatusError(status), body)
	}
	return body, err
}

type limitedBuffer []byte

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(*b)+len(data) > maxReplySize {
		return 0, fmt.Errorf("reply exceeds %d bytes", maxReplySize)
	}
	*b = append(*b, data...)
	return len(data), nil
}

func (s *Server) send(request Request, handleHeader headerHandler) error {
	if s.goClient != nil {
		return s.sendThroughClient(request, handleHeader)
	}
	if s.s3Target != nil {
		signature, err := s.s3Target.formatSignature(request.Method, s.URL+request.Path)
		if err != nil {
			return err
		}
		request.Header += signature
	}
	now := time.Now()
	connection, err := s.takeConnection(now)
	if err != nil {
		return err
	}
	x := exchangePool.Get().(*exchange)
	defer exchangePool.Put(x)
	x.reader.Reset(connection)
	if err = connection.SetDeadline(now.Add(s.timeout)); err == nil {
		err = x.readResponse(request, x.writeRequest(connection, s.host, request), handleHeader)
	}
	if err != nil || x.header.ConnectionClose() {
		connection.Close()
		if isDisconnect(err) {
			s.closeConnections() // the server has probably restarted, and each idle connection would cost a request
		}
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, idleConnection{connection, now})
	return nil
}

func (x *exchange) writeRequest(connection net.Conn, host string, request Request) error {
	x.head = x.head[:0]
	for _, text := range [...]string{request.Method, " ", request.Path, " HTTP/1.1\r\nHost: ", host, "\r\n", request.Header} {
		x.head = append(x.head, text...)
	}
	payload := request.Payload
	if payload == nil {
		x.head = append(x.head, "\r\n"...)
		_, err := connection.Write(x.head)
		return err
	}
	x.head = fmt.Appendf(x.head, "Content-Type: %s\r\nContent-Length: %d\r\n\r\n", payload.ContentType, payload.Size)
	if _, isTLS := connection.(*tls.Conn); !isTLS {
		return payload.writeAfter(x.head, connection)
	}
	// TLS has no gathered write, and would make a record of every tag.
	writer := bufio.NewWriterSize(connection, 16<<10)
	return cmp.Or(payload.writeAfter(x.head, writer), writer.Flush())
}

// readResponse is tried after a failed write too, because a server may refuse an upload without reading it.
func (x *exchange) readResponse(request Request, writeError error, handleHeader headerHandler) error {
	if _, err := x.reader.Peek(1); err != nil {
		return cmp.Or(writeError, err)
	}
	if err := x.header.Read(x.reader); err != nil {
		return fmt.Errorf("read response header: %w", err)
	}
	status := x.header.StatusCode()
	if writeError != nil {
		return errors.Join(StatusError(status), writeError)
	}
	body, err := handleHeader(&x.header)
	if err != nil {
		return err
	}
	switch length := x.header.ContentLength(); {
	case request.Method == http.MethodHead || status == http.StatusNoContent:
	case length >= 0:
		err = x.streamBody(body, length)
	case bytes.Equal(x.header.Peek("Transfer-Encoding"), []byte("chunked")):
		x.header.SetConnectionClose() // the trailer stays unread
		_, err = io.Copy(body, httputil.NewChunkedReader(x.reader))
		return err
	default:
		x.header.SetConnectionClose()
		_, err = io.Copy(body, x.reader)
	}
	if err == nil && x.reader.Buffered() > 0 {
		return fmt.Errorf("%w: %d bytes follow the response", ErrWrongAnswer, x.reader.Buffered())
	}
	return err
}

// streamBody passes length bytes to destination straight from the receive buffer.
func (x *exchange) streamBody(destination io.Writer, length int) error {
	for length > 0 {
		if _, err := x.reader.Peek(1); err != nil {
			return fmt.Errorf("read response body: %w", err)
		}
		// Peek and Discard cannot fail within the buffered bytes.
		received, _ := x.reader.Peek(min(length, x.reader.Buffered()))
		if _, err := destination.Write(received); err != nil {
			return err
		}
		_, _ = x.reader.Discard(len(received))
		length -= len(received)
	}
	return nil
}

func (s *Server) takeConnection(now time.Time) (net.Conn, error) {
	s.mutex.Lock()
	for len(s.idle) > 0 && now.Sub(s.idle[0].since) > maxIdleTime {
		s.idle[0].Close()
		s.idle = s.idle[1:]
	}
	if last := len(s.idle) - 1; last >= 0 {
		connection := s.idle[last].Conn
		s.idle = s.idle[:last]
		s.mutex.Unlock()
		return connection, nil
	}
	s.mutex.Unlock()
	if s.dialer != nil {
		return s.dialer.Dial(s.address)
	}
	dialer := &net.Dialer{Timeout: s.timeout}
	if s.hasSlowLink {
		dialer.Control = socket.FixReceiveWindow
	}
	if s.isTLS {
		return (&tls.Dialer{NetDialer: dialer}).Dial("tcp", s.address)
	}
	return dialer.Dial("tcp", s.address)
}

func (s *Server) closeConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.idle {
		connection.Close()
	}
	s.idle = nil
}

// EmulateSlowLinks gives later connections to gateways a receive window of 128 KiB.
func (g *Generator) EmulateSlowLinks() {
	for _, gateway := range g.router.gateways {
		gateway.hasSlowLink = true
		gateway.closeConnections()
	}
}
