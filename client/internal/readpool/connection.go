package readpool

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// readBufferSize takes a thumbnail in one system call.
	readBufferSize = 32 << 10
	maxHeaderBytes = 1 << 20
)

// Only a connection that is in use has buffers.
var (
	readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}
	writerPool = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}
)

type connection struct {
	pool      *Pool
	server    server
	socket    net.Conn
	idleSince time.Time
	// source bounds a response's header.
	source io.LimitedReader
}

// closeSocket omits TLS's closing alert, whose write could block.
func (c *connection) closeSocket() {
	if secure, isTLS := c.socket.(*tls.Conn); isTLS {
		secure.NetConn().Close()
	} else {
		c.socket.Close()
	}
}

// exchange returns a response whose body releases the connection. isStale is set if the server may have closed the
// connection before the request: it has sent nothing, or the 408 with which some proxies close an idle one.
func (c *connection) exchange(request *http.Request) (_ *http.Response, isStale bool, _ error) {
	ctx := request.Context()
	c.source = io.LimitedReader{R: c.socket, N: maxHeaderBytes}
	body := &responseBody{connection: c, ctx: ctx, reader: readerPool.Get().(*bufio.Reader), stopWatching: context.AfterFunc(ctx, c.closeSocket)}
	body.reader.Reset(&c.source)
	response, err := c.sendRequest(request, body.reader)
	if err != nil {
		isStale = c.source.N == maxHeaderBytes
		return nil, isStale, body.finish(err)
	}
	c.source.N = math.MaxInt64
	body.source, body.isReusable = response.Body, !response.Close
	if response.Body == http.NoBody {
		_ = body.finish(io.EOF)
	} else {
		response.Body = body
	}
	return response, response.StatusCode == http.StatusRequestTimeout && response.Close, nil
}

func (c *connection) sendRequest(request *http.Request, reader *bufio.Reader) (*http.Response, error) {
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(c.socket)
	err := request.Write(writer)
	if err == nil {
		err = writer.Flush()
	}
	writer.Reset(nil)
	if writerPool.Put(writer); err != nil {
		return nil, err
	}
	for {
		// A proxy may send informational responses first, such as 103.
		if response, err := http.ReadResponse(reader, request); err != nil || response.StatusCode >= http.StatusOK {
			return response, err
		}
	}
}

// responseBody is not safe for concurrent use. The end of ctx interrupts a Read.
type responseBody struct {
	connection   *connection
	ctx          context.Context
	stopWatching func() bool
	reader       *bufio.Reader
	// source is never closed, because that would read it to its end.
	source     io.Reader
	isReusable bool
	// err is set once the connection has been released.
	err error
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.source.Read(buffer)
	if err != nil {
		err = b.finish(err)
	}
	return count, err
}

func (b *responseBody) Close() error {
	if b.err == nil {
		_ = b.finish(http.ErrBodyReadAfterClose)
	}
	return nil
}

// finish releases the connection, which is kept only if err is io.EOF, and returns the error to report.
func (b *responseBody) finish(err error) error {
	isComplete := err == io.EOF //nolint:errorlint // a wrapped EOF is a failure, not the end
	if b.stopWatching() && isComplete && b.isReusable && b.reader.Buffered() == 0 {
		b.connection.pool.putIdle(b.connection)
	} else {
		b.connection.closeSocket()
	}
	b.reader.Reset(nil)
	readerPool.Put(b.reader)
	if b.err = err; !isComplete && b.ctx.Err() != nil {
		b.err = context.Cause(b.ctx)
	}
	return b.err
}
