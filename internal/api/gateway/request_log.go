package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	requestIDHeader    = auth.RequestIDHeader
	slowRequestLatency = 500 * time.Millisecond
	// Slow and failed requests beyond this rate are counted but not logged, so that an outage cannot fill the disk.
	failureLogsPerSecond = 5
	failureLogBurst      = 50
)

// assignRequestID puts the caller's ID, or else a random one, in the response. It may be repeated.
func assignRequestID(request *fasthttp.RequestCtx) []byte {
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

// logRequest logs a request that failed or was slow, and with Config.AccessLog every request about an object. It names
// the needle, which grants no access, and never the path.
func (g *Gateway) logRequest(request *fasthttp.RequestCtx, op operation, latency time.Duration, err error) {
	stages, status := httpserver.GetConn(request).Trace.DrainStages(), request.Response.StatusCode()
	level, message := slog.LevelDebug, "request"
	switch isFailure := status == fasthttp.StatusTooManyRequests || status >= fasthttp.StatusInternalServerError; {
	case isFailure && err != nil && classifyError(op, err).code != "not_ready" && g.logLimiter.Allow():
		level, message = slog.LevelWarn, "request failed"
	case !isFailure && op != operationOther && latency >= slowRequestLatency && stages != "" && g.logLimiter.Allow():
		level, message = slog.LevelWarn, "request was slow"
	case g.options.Config.AccessLog && op != operationOther:
		level = slog.LevelInfo
	case err == nil || !g.options.Logger.Enabled(request, level):
		return
	}
	attributes := []any{
		"request_id", string(assignRequestID(request)), "operation", operationNames[op], "status", status, "duration", latency,
		"client", request.RemoteIP().String(), "bytes", max(request.Request.Header.ContentLength(), request.Response.Header.ContentLength()),
	}
	_, idText := findEndpoint(request)
	if op == operationUpload {
		idText = bytes.TrimPrefix(request.Response.Header.Peek(fasthttp.HeaderLocation), []byte(objectsPath+"/"))
	}
	if id, parseError := objectid.Parse(idText); parseError == nil {
		attributes = append(attributes, "needle", id.Needle.String())
	}
	if stages != "" {
		attributes = append(attributes, "stages", stages)
	}
	if err != nil {
		attributes = append(attributes, "error", err)
	}
	g.options.Logger.Log(request, level, message, attributes...)
}
