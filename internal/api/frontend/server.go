// Package frontend is the part of a gateway's HTTP service that the native API and S3 share: the listener, the cycle of a
// request, bodies, ranges, the classes of errors, metrics and logs.
package frontend

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
)

// API is one protocol on the gateway's listener.
type API interface {
	GetOperation(request *fasthttp.RequestCtx) gateway.Operation
	// AdmitBody refuses a request before its body arrives, if the refusal depends only on its header. isClientWaiting
	// means that the client sends the body only after "100 Continue".
	AdmitBody(request *fasthttp.RequestCtx, isClientWaiting bool) error
	// ServeRequest sets a response or returns an error, never both.
	ServeRequest(request *fasthttp.RequestCtx) error
	RespondError(request *fasthttp.RequestCtx, op gateway.Operation, err error)
	// AddHeaders completes every response, errors included.
	AddHeaders(request *fasthttp.RequestCtx, op gateway.Operation)
	// GetIDText returns the ID of the object that an answered request was about, if any, for the log.
	GetIDText(request *fasthttp.RequestCtx, op gateway.Operation) []byte
}

// Server is a gateway with its HTTP listener.
type Server struct {
	*gateway.Service
	// SelectAPI returns the API of a request. It must be set before Serve, and accept an empty request.
	SelectAPI func(*fasthttp.RequestCtx) API
	// HTTP configures the listener.
	HTTP httpserver.Options
	// PreloadTimeout counts from the start of a download. It is well below the 3 s that the balancers allow for a header.
	PreloadTimeout time.Duration

	traffic    *traffic
	logLimiter *rate.Limiter
	refusal    atomic.Pointer[Error]
}

// New assembles a gateway and its server.
func New(options gateway.Options) (*Server, error) {
	service, err := gateway.New(options)
	if err != nil {
		return nil, err
	}
	config := options.Config
	s := &Server{Service: service, traffic: newTraffic(options.Registerer, service.Tenants.GetTenantName), logLimiter: rate.NewLimiter(failureLogsPerSecond, failureLogBurst)}
	s.PreloadTimeout = time.Second
	s.HTTP = httpserver.Options{
		Handle: s.handleRequest, Admit: s.admitBody, HandleMalformed: s.handleMalformed, Scheduler: options.Scheduler, CheckLink: service.Link.CheckLink,
		MaxConnections: config.MaxConnections, HeaderTimeout: config.HeaderTimeout.Get(), IdleTimeout: config.IdleTimeout.Get(),
		ShutdownTimeout: config.ShutdownTimeout.Get(), Logger: options.Logger, ReportBodyError: s.logBrokenDownload,
		IsHealthCheck: IsHealthCheck, IsImagePath: isImagePath, IsOperatorRequest: isOperatorRequest, OverloadResponse: formatOverloadResponse(), MaxSlotWait: config.MaxQueueDelay.Get(),
		Pace: httpserver.Pace{StallTimeout: config.StallTimeout.Get(), MinBytesPerSecond: int64(config.MinTransferRate)},
	}
	if config.UsesTLS() {
		if s.HTTP.TLS, err = httpserver.NewTLSConfig(config.TLSCertificateFile, config.TLSKeyFile, options.Logger); err != nil {
			return nil, err
		}
	}
	s.registerCertificateGauge()
	return s, nil
}

// Serve answers HTTP requests until ctx ends and the gateway has withdrawn, and then gives those in progress Config.ShutdownTimeout to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		s.WithdrawFromBalancers()
		stopServing()
	})()
	return httpserver.Serve(serveCtx, listener, s.HTTP)
}

// FillHeartbeat adds the traffic and the load since the previous call.
func (s *Server) FillHeartbeat(request *protocol.HeartbeatRequest) {
	request.Traffic = s.traffic.drainReport()
	s.Service.FillHeartbeat(request)
}

// RefuseRequests answers every later request with 503 and cause, except for /healthz and those of operators.
func (s *Server) RefuseRequests(cause error) {
	s.refusal.Store(NewError(ErrUnavailable.Status, ErrUnavailable.Code, cause.Error()))
}

// CheckRefusal returns the error of RefuseRequests, or nil.
func (s *Server) CheckRefusal() error {
	if refusal := s.refusal.Load(); refusal != nil {
		return refusal
	}
	return nil
}

func (s *Server) handleRequest(request *fasthttp.RequestCtx) {
	start, api := time.Now(), s.SelectAPI(request)
	s.Link.PollIfOverdue()
	op := api.GetOperation(request)
	if refusal := s.CheckRefusal(); refusal != nil && string(request.Path()) != "/healthz" && !isOperatorRequest(request.Path()) {
		s.finishRequest(request, api, op, start, refusal)
		return
	}
	if op.IsWrite() {
		s.Link.BeginRequest()
		defer s.Link.EndRequest()
	}
	hasReturned := false
	err := panics.Catch("request", func() (err error) {
		err, hasReturned = api.ServeRequest(request), true
		return err
	})
	if !hasReturned {
		httpserver.ResetResponse(request)
	}
	s.finishRequest(request, api, op, start, err)
}

func (s *Server) admitBody(request *fasthttp.RequestCtx, isClientWaiting bool) bool {
	start, api := time.Now(), s.SelectAPI(request)
	httpserver.GetConn(request).API = api
	err := panics.Catch("request", func() error { return api.AdmitBody(request, isClientWaiting) })
	if err != nil {
		s.finishRequest(request, api, api.GetOperation(request), start, err)
	}
	return err == nil
}

func (s *Server) handleMalformed(request *fasthttp.RequestCtx, cause error) {
	conn, op := httpserver.GetConn(request), gateway.OperationOther
	if conn.GetUploadError() != nil {
		op = gateway.OperationUpload
	}
	api, isKnown := conn.API.(API)
	if !isKnown {
		api = s.SelectAPI(request)
	}
	s.finishRequest(request, api, op, time.Now(), classifyInputError(conn, cause))
}

func (s *Server) finishRequest(request *fasthttp.RequestCtx, api API, op gateway.Operation, start time.Time, err error) {
	conn := httpserver.GetConn(request)
	if err != nil {
		conn.ExpectUnreadInput() // with ambiguous framing, a body may follow a parsed length of zero
		api.RespondError(request, op, err)
	}
	if err == nil || !isRetryable(request.Response.StatusCode()) {
		conn.Ticket.ReportAnswer()
	} else if !IsHealthCheck(request.Path()) {
		httpserver.PaceRefusal(request, start, op.IsWrite())
	}
	api.AddHeaders(request, op)
	AssignRequestID(request)
	if s.IsStopping() {
		request.SetConnectionClose()
	}
	latency := time.Since(start)
	s.traffic.recordRequest(request, op, latency)
	s.logRequest(request, api, op, latency, err)
}
