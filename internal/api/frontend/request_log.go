package frontend

import (
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
)

const (
	requestIDHeader    = auth.RequestIDHeader
	SlowRequestLatency = 500 * time.Millisecond
	// Slow and failed requests beyond this rate are counted but not logged, so that an outage cannot fill the disk.
	failureLogsPerSecond = 5
	failureLogBurst      = 50
)

// AssignRequestID puts the caller's ID, or else a random one, in the response. It may be repeated.
func AssignRequestID(request *fasthttp.RequestCtx) []byte {
	header := &request.Response.Header
	if id := header.Peek(requestIDHeader); len(id) > 0 {
		return id
	}
	id := request.Request.Header.Peek(requestIDHeader)
	if !auth.IsValidRequestID(id) {
		var random [8]byte
		binary.LittleEndian.PutUint64(random[:], rand.Uint64())
		id = hex.AppendEncode(httpserver.GetConn(request).Scratch[:0], random[:])
	}
	header.SetBytesV(requestIDHeader, id)
	return id
}

// AttributeRequest counts and logs the request under the tenant and the name of an authenticated grant, which may be zero.
func AttributeRequest(request *fasthttp.RequestCtx, grant auth.Grant) {
	if conn := httpserver.GetConn(request); grant.Name != "" {
		conn.Tenant, conn.TokenName, conn.AccessKey = grant.TenantID, grant.Name, grant.AccessKey
	}
}

// logRequest logs a request that failed or was slow, and with Config.AccessLog every request about an object. It names
// the needle and the bucket, which grant no access, and never the path.
func (s *Server) logRequest(request *fasthttp.RequestCtx, api API, op gateway.Operation, latency time.Duration, err error) {
	stages, status := httpserver.GetConn(request).Trace.DrainStages(), request.Response.StatusCode()
	level, message := slog.LevelDebug, "request"
	switch isFailure := isServerFailure(status); {
	case isFailure && err != nil && classifyError(op, err).Code != "not_ready" && s.logLimiter.Allow():
		level, message = slog.LevelWarn, "request failed"
	case !isFailure && op != gateway.OperationOther && latency >= SlowRequestLatency && stages != "" && s.logLimiter.Allow():
		level, message = slog.LevelWarn, "request was slow"
	case s.Config.AccessLog && op != gateway.OperationOther:
		level = slog.LevelInfo
	case err == nil || !s.Logger.Enabled(request, level):
		return
	}
	attributes := []any{
		"request_id", string(AssignRequestID(request)), "operation", operationNames[op], "status", status, "duration", latency,
		"client", request.RemoteIP().String(), "bytes", max(request.Request.Header.ContentLength(), request.Response.Header.ContentLength()),
	}
	if id, parseError := objectid.Parse(api.GetIDText(request, op)); parseError == nil {
		attributes = append(attributes, "needle", id.Needle.String())
	}
	conn := httpserver.GetConn(request)
	if attributes = append(attributes, "tenant", s.Tenants.GetTenantName(conn.Tenant)); conn.TokenName != "" {
		attributes = append(attributes, "token", conn.TokenName)
	}
	if conn.BucketName != "" {
		attributes = append(attributes, "bucket", conn.BucketName)
	}
	if stages != "" {
		attributes = append(attributes, "stages", stages)
	}
	if err != nil {
		attributes = append(attributes, "error", err)
	}
	s.Logger.Log(request, level, message, attributes...)
}

// logBrokenDownload records a failure that came after the response's header.
func (s *Server) logBrokenDownload(err error) {
	if s.logLimiter.Allow() {
		s.Logger.Warn("resetting the connection of a download", "error", err)
	}
}
