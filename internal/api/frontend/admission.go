package frontend

import (
	"bytes"
	"fmt"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
)

// OverloadedHeader lets a balancer tell a refusal for load from a fault.
const OverloadedHeader = "Haystore-Overloaded"

func isOperatorRequest(path []byte) bool {
	return string(path) == "/metrics" || bytes.HasPrefix(path, []byte("/v1/admin/")) || bytes.HasPrefix(path, []byte("/debug/"))
}

// isImagePath reports whether path is that of a native object below 1 MiB, or of the lookup of its holder.
func isImagePath(path []byte) bool {
	idText, isObjectPath := bytes.CutPrefix(path, []byte("/v1/objects/"))
	if end := bytes.IndexAny(idText, "./"); end >= 0 {
		idText = idText[:end]
	}
	id, err := objectid.Parse(idText)
	return isObjectPath && err == nil && id.Size < needle.MaxImageLength
}

// formatOverloadResponse returns errOverloaded for a request that has not been read, and so has no ID.
func formatOverloadResponse() []byte {
	body := fmt.Sprintf(`{"code":%q,"message":%q,"request_id":""}`, errOverloaded.Code, errOverloaded.Message)
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		OverloadedHeader+": 1\r\nRetry-After: 1\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n%s", len(body), body)
}

// AdmitRequest waits until the request may start. It may be repeated.
func (s *Server) AdmitRequest(request *fasthttp.RequestCtx, description gateway.Request) error {
	conn := httpserver.GetConn(request)
	if conn.Ticket.IsAdmitted() {
		return nil
	}
	description.IsBatch = httpserver.HasBatchPriority(&request.Request.Header)
	description.BodySize = request.Request.Header.ContentLength()
	return s.ScheduleRequest(conn, description)
}

// IsHealthCheck reports whether path is that of a balancer's or an orchestrator's check.
func IsHealthCheck(path []byte) bool {
	switch string(path) {
	case "/healthz", "/startupz", "/readyz", "/readyz/uploads":
		return true
	}
	return false
}
