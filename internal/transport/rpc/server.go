package rpc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/machine"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/transport/identity"
)

const (
	// replyTimeout bounds how long a stalled caller can hold a reply's memory.
	replyTimeout           = 30 * time.Second
	maxAcceptedConnections = 1 << 16
)

// Server dispatches calls to handlers, which must all be registered before Serve.
type Server struct {
	// ReadScheduler, if set before Serve, admits the calls of HandleRead. No other call waits for it.
	ReadScheduler *admission.Scheduler
	// GetClusterVersion, if set before Serve, returns the committed version, or zero. Nodes whose build lacks it are refused.
	GetClusterVersion func() cluster.Version

	options      Options
	logger       *slog.Logger
	handlers     map[string]handler
	hungHandlers hungHandlerCounts
	refusal      atomic.Pointer[errcode.Error]
	// These are set by ShareConnections.
	client            *Client
	address           string
	getSharingVersion func() cluster.Version
}

type handler struct {
	protocol.Descriptor
	isStream bool
	// serve answers one request. For a stream it also returns the function that takes over the connection.
	serve func(ctx context.Context, message []byte) (reply frame, run func(*Stream), err error)
}

// NewServer returns a server without handlers.
func NewServer(options Options, logger *slog.Logger) *Server {
	return &Server{options: options, logger: logger, handlers: map[string]handler{}}
}

// ListMethods returns the registered methods in no particular order.
func (s *Server) ListMethods() []protocol.Descriptor {
	methods := make([]protocol.Descriptor, 0, len(s.handlers))
	for _, registered := range s.handlers {
		methods = append(methods, registered.Descriptor)
	}
	return methods
}

// Handle registers a handler. Its context ends when the call is cancelled, or on a pooled connection at the call's deadline.
func Handle[Request, Response any](server *Server, method protocol.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	HandlePayload(server, method, func(ctx context.Context, request Request) (Response, buffer.Ref, error) {
		response, err := handle(ctx, request)
		return response, buffer.Ref{}, err
	})
}

// HandlePayload registers a handler whose reply has a payload, which the server releases.
func HandlePayload[Request, Response any](server *Server, method protocol.Method[Request, Response], handle func(context.Context, Request) (Response, buffer.Ref, error)) {
	serve := func(ctx context.Context, message []byte) (reply frame, _ func(*Stream), err error) {
		request, err := decodeMessage[Request](message)
		if err != nil {
			return reply, nil, err
		}
		var response Response
		if response, reply.payload, err = handle(ctx, request); err == nil {
			reply.message, err = encodeMessage(response)
		}
		return reply, nil, err
	}
	server.handlers[method.Name] = handler{Descriptor: method.Descriptor, serve: serve}
}

// HandleStream registers a handler that takes over the connection. If open succeeds, the caller's OpenStream
// returns, the function that open returned runs, and the connection is closed after it.
func HandleStream[Request any](server *Server, method protocol.Method[Request, protocol.Empty], open func(context.Context, Request) (func(*Stream), error)) {
	serve := func(ctx context.Context, message []byte) (reply frame, run func(*Stream), err error) {
		request, err := decodeMessage[Request](message)
		if err == nil {
			run, err = open(ctx, request)
		}
		return reply, run, err
	}
	server.handlers[method.Name] = handler{Descriptor: method.Descriptor, isStream: true, serve: serve}
}

// Serve accepts connections until ctx ends. It then closes them and the listener, and waits for the handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	if s.client != nil {
		lifetime, endLifetime := context.WithCancel(ctx)
		running := &runningServer{Server: s, lifetime: lifetime}
		s.client.server.Store(running)
		defer running.connections.Lock() // for good
		defer endLifetime()
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	// The other descriptors are left to files and to outgoing connections.
	permits := make(chan struct{}, min(machine.GetDescriptorLimit()/2, maxAcceptedConnections))
	for {
		permits <- struct{}{}
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-permits
			s.logger.Warn("accept failed", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		connections.Go(func() {
			defer func() { <-permits }()
			s.serveSocket(ctx, socket)
		})
	}
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive)
	}
	stream, caller, err := s.options.handshakeAsServer(socket)
	if err != nil {
		s.logger.Debug("handshake failed", "peer", socket.RemoteAddr(), "error", err)
		return
	}
	if credentials := s.options.Credentials; caller.Site != credentials.Identity.Site {
		defer context.AfterFunc(credentials.WatchPeerGeneration(), cancel)()
	}
	switch stream.getProtocol() {
	case protocolQuiet:
		m := newMultiplexedConn(ctx, acceptorIDBit)
		go s.adoptConnection(m, socket, caller) // it may have to look up a name
		s.serveMultiplexed(m, stream, caller)
	case protocolMultiplexed:
		s.serveMultiplexed(newMultiplexedConn(ctx, acceptorIDBit), stream, caller)
	default:
		s.serveSequentially(ctx, stream, caller)
	}
}

// serveSequentially answers one call at a time, until the connection ends or a stream's handler has used it.
func (s *Server) serveSequentially(ctx context.Context, stream *Stream, caller remoteCaller) {
	defer panics.Recover("rpc stream", nil)
	for {
		request, err := readFrame(stream)
		if err != nil {
			return
		}
		reply, run := s.dispatchCall(ctx, request, caller, stream)
		_ = stream.socket.SetWriteDeadline(time.Now().Add(replyTimeout))
		if writeFrame(stream, reply) != nil {
			_ = stream.Close() // run still has to release what its handler acquired
		}
		_ = stream.socket.SetWriteDeadline(time.Time{})
		reply.payload.Release()
		if run != nil {
			run(stream)
			return
		}
	}
}

// dispatchCall returns the reply to request. stream is nil for a multiplexed call.
func (s *Server) dispatchCall(ctx context.Context, request frame, caller remoteCaller, stream *Stream) (frame, func(*Stream)) {
	request.payload.Release()
	reply, run, err := s.runHandler(ctx, request, caller, stream)
	if err == nil {
		err = checkFrameSize(len(reply.message), len(reply.payload.Bytes))
	}
	if err != nil {
		reply.payload.Release()
		return newErrorFrame(err), nil
	}
	return reply, run
}

func (s *Server) runHandler(ctx context.Context, request frame, caller remoteCaller, stream *Stream) (reply frame, run func(*Stream), err error) {
	registered, exists := s.handlers[request.name]
	switch generationErr := cmp.Or(s.GetRefusal(), s.checkCallerGeneration(registered.Descriptor, caller.Identity), s.checkCallerBuild(request.name, caller)); {
	case !exists:
		err = errcode.Errorf(errcode.Unavailable, "this process does not serve method %q", request.name)
	case !IsAllowed(registered.Descriptor, s.options.Credentials.Identity, caller.Identity):
		err = errcode.Errorf(errcode.Denied, "%s may not call %s", caller.Identity, request.name)
	case generationErr != nil:
		err = generationErr
	case stream == nil && registered.isStream:
		err = errcode.Errorf(errcode.Invalid, "%s needs a connection of its own", request.name)
	case stream != nil && stream.encrypted == nil && registered.Flags&protocol.BulkData == 0:
		err = errcode.Errorf(errcode.Denied, "%s needs an encrypted connection", request.name)
	case s.hungHandlers.isAtLimit(request.name):
		err = errcode.Errorf(errcode.Overloaded, "%d handlers of %s have not returned after their calls ended", maxHungHandlers, request.name)
	default:
		defer panics.Recover("rpc "+request.name, &err)
		if request.code != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, decodeTimeout(request.code))
			defer cancel()
		}
		return registered.serve(ctx, request.message)
	}
	return reply, nil, err
}

// IsAllowed reports whether server accepts the method from caller.
func IsAllowed(method protocol.Descriptor, server, caller identity.Identity) bool {
	required := protocol.AllowNodes
	if caller.Role == cluster.DirectoryRole {
		required = protocol.AllowDirectories
	}
	if caller.Site == server.Site {
		required &= protocol.AllowLocalNode | protocol.AllowLocalDirectory
	} else {
		required &= protocol.AllowRemoteNode | protocol.AllowRemoteDirectory
	}
	return caller.Cluster == server.Cluster && method.Flags&required != 0
}
