package frontend

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/admission"
)

// ReadmitRead moves a read that was admitted before its size was known to the queue of clips, if it is one.
func (s *Server) ReadmitRead(request *fasthttp.RequestCtx, grant auth.Grant, size int64) error {
	if size <= writer.MaxImageBytes {
		return nil
	}
	httpserver.GetConn(request).Ticket = admission.Ticket{}
	// The token's rate limit has counted the request already.
	return s.AdmitRequest(request, gateway.Request{Operation: gateway.OperationRead, Grant: auth.Grant{IsBatch: grant.IsBatch}, ReadSize: size})
}
