// Package httpserver runs fasthttp with what a media gateway needs beyond it: one writev for a response's headers
// and body pieces, timeouts that follow a transfer's progress, a close that lets a refused client
// read the refusal, and a reloadable certificate.
package httpserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	// MaxHeaderBytes bounds the request line and header fields together.
	MaxHeaderBytes = 32 << 10
	// maxUnsentBytes bounds the kernel's memory for a slow client, which would otherwise grow to 4 MiB.
	maxUnsentBytes = 128 << 10
	acceptBackoff  = 100 * time.Millisecond
	// writeBufferSize is the least that fasthttp accepts. Headers must reach Conn.Write before the body stream runs.
	writeBufferSize = 1
	// longAcceptQueueLength is an eighth of Linux's default limit.
	longAcceptQueueLength = 512
)

// Options configures Serve. Only TLS, IsImagePath and MaxSlotWait may be left unset.
type Options struct {
	// Handle answers a request, whose body is a stream.
	Handle fasthttp.RequestHandler
	// Admit runs before the server waits for a body. isClientWaiting means that the client sends it only after
	// "100 Continue". If Admit returns false it has set the response, after which the connection is closed.
	Admit func(request *fasthttp.RequestCtx, isClientWaiting bool) bool
	// HandleMalformed answers a request that could not be parsed, did not arrive in time or exceeds a limit of the server.
	HandleMalformed func(*fasthttp.RequestCtx, error)
	// ReportBodyError observes the failure of a Body, for which the connection is reset.
	ReportBodyError func(error)

	Scheduler      *admission.Scheduler
	TLS            *tls.Config
	MaxConnections int
	// IsHealthCheck selects the requests that are answered beyond MaxConnections, and first in an overload.
	IsHealthCheck func(path []byte) bool
	// IsOperatorRequest, if set, selects further requests that go first in an overload.
	IsOperatorRequest func(path []byte) bool
	// CheckLink fails while uploads have to be refused within 2 s.
	CheckLink func() error
	// OverloadResponse is the whole response for a connection that an overload has left unread.
	OverloadResponse []byte
	// IsImagePath reports whether a read of path waits for only a part of MaxSlotWait.
	IsImagePath func(path []byte) bool
	// MaxSlotWait is how long any other request waits for a connection slot before ErrTooManyConnections. Zero refuses none.
	MaxSlotWait   time.Duration
	HeaderTimeout time.Duration
	IdleTimeout   time.Duration
	// ShutdownTimeout is how long requests in progress may take once Serve's context has ended.
	ShutdownTimeout time.Duration
	Pace            Pace
	Logger          *slog.Logger
}

// Serve answers requests until ctx ends. It closes socketListener, and returns after the last handler.
func Serve(ctx context.Context, socketListener net.Listener, options Options) error {
	var isClosed atomic.Bool
	server := &fasthttp.Server{
		Handler: func(request *fasthttp.RequestCtx) {
			if options.handleRequest(request); isClosed.Load() { // Shutdown misses a connection whose goroutine has not started
				request.SetConnectionClose()
			}
		},
		HeaderReceived:    addExpectation,
		ExpectHandler:     options.handleExpectation,
		ErrorHandler:      options.refuseRequest,
		ConnState:         trackState,
		Logger:            debugLogger{options.Logger},
		Concurrency:       math.MaxInt32, // the listener enforces MaxConnections
		ReadTimeout:       options.HeaderTimeout,
		IdleTimeout:       options.IdleTimeout,
		ReadBufferSize:    MaxHeaderBytes,
		WriteBufferSize:   writeBufferSize,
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
		Listener: socketListener, server: server, options: options, stopped: ctx.Done(),
		slots: make(chan struct{}, options.MaxConnections), open: map[*Conn]chan struct{}{},
		reserve: make(chan struct{}, max(options.MaxConnections/reserveDivisor, minReserveSlots)), startedAt: time.Now(),
	}
	socket.DisableLoopbackPacing(socketListener)
	defer context.AfterFunc(ctx, func() { socket.DrainListener(socketListener, options.ShutdownTimeout) })()
	err := server.Serve(connections)
	isClosed.Store(true)
	defer time.AfterFunc(options.ShutdownTimeout, connections.abortAll).Stop()
	_ = server.Shutdown() // fails only because the listener is already closed
	connections.serving.Wait()
	if err != nil {
		return fmt.Errorf("serve HTTP on %s: %w", socketListener.Addr(), err)
	}
	return nil
}

// listener bounds and tracks the open connections.
type listener struct {
	net.Listener
	server         *fasthttp.Server
	serving        sync.WaitGroup
	options        Options
	stopped        <-chan struct{}
	slots, reserve chan struct{}
	// fullAt is when Accept last found no regular slot.
	startedAt, fullAt time.Time
	// waitingCount requests wait for a regular slot.
	waitingCount   atomic.Int32
	healthCheckers healthCheckers

	mutex sync.Mutex
	// open maps each connection to the kind of slot that it holds.
	open map[*Conn]chan struct{}
	// silent has the holders of regular slots that have sent nothing, in order of arrival.
	silent list.List
}

// Accept serves connections until the listener is closed. It returns none to fasthttp, whose workers do not recover from a panic.
func (l *listener) Accept() (net.Conn, error) {
	for droppedCount := 0; ; {
		if l.options.MaxSlotWait > 0 && (droppedCount >= longAcceptQueueLength || l.options.Scheduler.IsOverloaded()) {
			l.serveOverload()
		}
		conn, err := l.acceptConn()
		if err != nil {
			return nil, err
		}
		if droppedCount++; l.shouldDropConn(conn) {
			_ = conn.socket.Close()
		} else if droppedCount, err = 0, l.startConn(conn); err != nil {
			return nil, err
		}
	}
}

// startConn fails only if the server stops.
func (l *listener) startConn(conn *Conn) error {
	if err := l.addConn(conn); err != nil {
		conn.abort()
		return err
	}
	l.serving.Go(func() { l.serveConn(conn) })
	return nil
}

// serveConn confines a panic in parsing, a handler or the writing of a response to conn.
func (l *listener) serveConn(conn *Conn) {
	defer l.removeConn(conn)
	defer panics.Recover("request", nil)
	panicErr := panics.Catch("request", func() error {
		_ = l.server.ServeConn(conn) // its errors describe misbehaving clients
		return nil
	})
	if panicErr != nil {
		if conn.abort(); conn.body != nil {
			conn.body.Close()
		}
	}
}

// acceptConn outlasts errors such as EMFILE.
func (l *listener) acceptConn() (*Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			l.options.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		return newConn(socket, l), nil
	}
}

// shouldDropConn selects a connection that its client has closed while the accept queue is long. Serving those would
// delay the others until their clients leave too. Telling a half-closed client apart would cost as much.
func (l *listener) shouldDropConn(conn *Conn) bool {
	return conn.socket.GetState().Peer != socket.PeerConnected && socket.CountQueuedConnections(l.Listener) >= longAcceptQueueLength
}

func (l *listener) removeConn(conn *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeSilentLocked(conn)
	if slots, isOpen := l.open[conn]; isOpen {
		delete(l.open, conn)
		<-slots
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
