package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/identity"
)

const (
	// replyTimeout bounds how long a stalled caller can hold a reply's memory.
	replyTimeout = 30 * time.Second
)

// Server dispatches calls to handlers, which must all be registered before Serve.
type Server struct {
	options  Options
	logger   *slog.Logger
	handlers map[string]handler
	// handshakeSlots leaves at least half of the cores to established connections.
	handshakeSlots *semaphore.Weighted
}

type handler struct {
	Descriptor
	isStream bool
	// serve answers one request and reports whether the connection can carry another.
	serve func(ctx context.Context, stream *Stream, message []byte) (reusable bool)
}

// NewServer returns a server without handlers.
func NewServer(options Options, logger *slog.Logger) *Server {
	slots := semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	return &Server{options: options, logger: logger, handlers: map[string]handler{}, handshakeSlots: slots}
}

// ListMethods returns the registered methods in no particular order.
func (s *Server) ListMethods() []Descriptor {
	methods := make([]Descriptor, 0, len(s.handlers))
	for _, registered := range s.handlers {
		methods = append(methods, registered.Descriptor)
	}
	return methods
}

// Handle registers a handler. Unless the method is Brief, its context ends when the caller disconnects.
func Handle[Request, Response any](server *Server, method Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	HandlePayload(server, method, func(ctx context.Context, request Request) (Response, buffer.Ref, error) {
		response, err := handle(ctx, request)
		return response, buffer.Ref{}, err
	})
}

// HandlePayload registers a handler whose reply has a payload, which the server releases.
func HandlePayload[Request, Response any](server *Server, method Method[Request, Response], handle func(context.Context, Request) (Response, buffer.Ref, error)) {
	serve := func(ctx context.Context, stream *Stream, message []byte) bool {
		request, err := decodeMessage[Request](message)
		if err != nil {
			return writeError(stream, err)
		}
		response, payload, err := handle(ctx, request)
		defer payload.Release()
		if err == nil {
			message, err = encodeMessage(response)
		}
		if err != nil {
			return writeError(stream, err)
		}
		return writeReply(stream, frame{message: message, payload: payload})
	}
	server.handlers[method.Name] = handler{Descriptor: method.Descriptor, serve: serve}
}

// HandleStream registers a handler that takes over the connection. If open succeeds, the caller's OpenStream
// returns, the function that open returned runs, and the connection is closed after it.
func HandleStream[Request any](server *Server, method Method[Request, Empty], open func(context.Context, Request) (func(*Stream), error)) {
	serve := func(ctx context.Context, stream *Stream, message []byte) bool {
		request, err := decodeMessage[Request](message)
		if err != nil {
			return writeError(stream, err)
		}
		run, err := open(ctx, request)
		if err != nil {
			return writeError(stream, err)
		}
		if !writeReply(stream, frame{}) {
			_ = stream.Close() // run still has to release what open acquired
		}
		run(stream)
		return false
	}
	server.handlers[method.Name] = handler{Descriptor: method.Descriptor, isStream: true, serve: serve}
}

func writeError(stream *Stream, err error) bool {
	return writeReply(stream, frame{code: GetCode(err), message: []byte(err.Error())})
}

func writeReply(stream *Stream, reply frame) bool {
	if err := checkFrameSize(len(reply.message), len(reply.payload.Bytes)); err != nil {
		return writeError(stream, fmt.Errorf("reply: %w", err))
	}
	_ = stream.socket.SetWriteDeadline(time.Now().Add(replyTimeout))
	err := writeFrame(stream, reply)
	_ = stream.socket.SetWriteDeadline(time.Time{})
	return err == nil
}

// getConnectionLimit leaves a quarter of the process's descriptors to files and to outgoing connections.
func getConnectionLimit() uint64 {
	const maxConnections = 1 << 16
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return min(limit.Cur/4*3, maxConnections)
}

// Serve accepts connections until ctx ends. It then closes them and the listener, and waits for the handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	slots := make(chan struct{}, getConnectionLimit())
	for {
		slots <- struct{}{}
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-slots
			s.logger.Warn("accept failed", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		connections.Go(func() {
			defer func() { <-slots }()
			s.serveSocket(ctx, socket)
		})
	}
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive)
	}
	stream, caller, err := s.options.handshakeAsServer(socket, s.handshakeSlots)
	if err != nil {
		s.logger.Debug("handshake failed", "peer", socket.RemoteAddr(), "error", err)
		return
	}
	for reusable := true; reusable; {
		request, err := readFrame(stream)
		if err != nil {
			return
		}
		request.payload.Release()
		running.Wait()
		registered, err := s.findHandler(request.name, caller, stream)
		switch {
		case err != nil:
			reusable = writeError(stream, err)
		case registered.isStream || registered.Flags&(BulkData|Brief) != 0:
			reusable = registered.serve(ctx, stream, request.message)
		default:
			// This goroutine goes on to read, so that a disconnect cancels the handler.
			running.Go(func() {
				if !registered.serve(ctx, stream, request.message) {
					cancel()
				}
			})
		}
	}
}

func (s *Server) findHandler(name string, caller identity.Identity, stream *Stream) (handler, error) {
	registered, exists := s.handlers[name]
	switch {
	case !exists:
		return handler{}, Errorf(CodeUnavailable, "this process does not serve method %q", name)
	case !registered.IsAllowed(s.options.Credentials.Identity, caller):
		return handler{}, Errorf(CodeDenied, "%s may not call %s", caller, name)
	case stream.encrypted == nil && registered.Flags&BulkData == 0:
		return handler{}, Errorf(CodeDenied, "%s needs an encrypted connection", name)
	}
	return registered, nil
}
