// Package httpserver runs fasthttp with what a media gateway needs beyond it: one writev for a response's headers
// and body pieces, timeouts that follow a transfer's progress, a close that lets a refused client
// read the refusal, and a reloadable certificate.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	// MaxHeaderBytes bounds the request line and header fields together.
	MaxHeaderBytes = 32 << 10
	// maxUnsentBytes bounds the kernel's memory for a slow client, which would otherwise grow to 4 MiB.
	maxUnsentBytes = 128 << 10
	acceptBackoff  = 100 * time.Millisecond
)

// Options configures Serve. Only TLS may be left unset.
type Options struct {
	// Handle answers a request, whose body is a stream.
	Handle fasthttp.RequestHandler
	// Admit runs before the server waits for a body. isClientWaiting means that the client sends it only after
	// "100 Continue". If Admit returns false it has set the response, after which the connection is closed.
	Admit func(request *fasthttp.RequestCtx, isClientWaiting bool) bool
	// HandleMalformed answers a request that could not be parsed or did not arrive in time.
	HandleMalformed func(*fasthttp.RequestCtx, error)
	// ReportBodyError observes the failure of a Body, for which the connection is reset.
	ReportBodyError func(error)

	TLS            *tls.Config
	MaxConnections int
	HeaderTimeout  time.Duration
	IdleTimeout    time.Duration
	// ShutdownTimeout is how long requests in progress may take once Serve's context has ended.
	ShutdownTimeout time.Duration
	Pace            Pace
	Logger          *slog.Logger
}

// Serve answers requests until ctx ends. It closes socketListener, and returns after the last handler.
func Serve(ctx context.Context, socketListener net.Listener, options Options) error {
	server := &fasthttp.Server{
		Handler:        options.Handle,
		HeaderReceived: addExpectation,
		ExpectHandler:  options.handleExpectation,
		ErrorHandler:   options.HandleMalformed,
		Logger:         debugLogger{options.Logger},
		// The listener enforces the limit. A worker is counted for a moment longer than its connection.
		Concurrency:    2 * options.MaxConnections,
		ReadTimeout:    options.HeaderTimeout,
		IdleTimeout:    options.IdleTimeout,
		ReadBufferSize: MaxHeaderBytes,
		// Headers must reach Conn.Write before the body stream runs, so fasthttp must not buffer them.
		WriteBufferSize:   1,
		StreamRequestBody: true,
		// With streaming this is no limit, but the number of body bytes to wait for before calling Handle.
		MaxRequestBodySize:           1,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		SecureErrorLogMessage:        true,
		LazyRequestTime:              true,
		CloseOnShutdown:              true,
	}
	connections := &listener{
		Listener: socketListener, options: options, stopped: ctx.Done(),
		slots: make(chan struct{}, options.MaxConnections), open: map[*Conn]struct{}{},
	}
	socket.DisableLoopbackPacing(socketListener)
	defer context.AfterFunc(ctx, func() { _ = socketListener.Close() })()
	err := server.Serve(connections)
	defer time.AfterFunc(options.ShutdownTimeout, connections.abortAll).Stop()
	_ = server.Shutdown() // fails only because the listener is already closed
	if err != nil {
		return fmt.Errorf("serve HTTP on %s: %w", socketListener.Addr(), err)
	}
	return nil
}

// listener bounds and tracks the open connections.
type listener struct {
	net.Listener
	options Options
	stopped <-chan struct{}
	slots   chan struct{}

	mutex sync.Mutex
	open  map[*Conn]struct{}
}

// Accept outlasts errors such as EMFILE, which would end fasthttp's accept loop.
func (l *listener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.stopped:
		return nil, net.ErrClosed
	}
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			<-l.slots
			return nil, err
		}
		if err != nil {
			l.options.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		conn := newConn(socket, l)
		l.mutex.Lock()
		l.open[conn] = struct{}{}
		l.mutex.Unlock()
		return conn, nil
	}
}

func (l *listener) removeConn(conn *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.open[conn]; isOpen {
		delete(l.open, conn)
		<-l.slots
	}
}

func (l *listener) abortAll() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.open {
		conn.abort()
	}
}

// debugLogger demotes fasthttp's messages, which describe misbehaving clients.
type debugLogger struct{ logger *slog.Logger }

func (d debugLogger) Printf(format string, _ ...any) {
	// The arguments can quote a request line, and with it an object ID.
	d.logger.Debug("HTTP connection failed", "format", format)
}
