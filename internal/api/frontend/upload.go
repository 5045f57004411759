package frontend

import (
	"errors"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// admittedUploadKey names the user value that carries an *objects.Upload from AdmitUploadBody to AdmitUpload. fasthttp
// closes it if the handler never runs.
type admittedUploadKey struct{}

// AdmitUpload waits for the CPU and for the appends. size is negative if it is unknown.
func (s *Server) AdmitUpload(request *fasthttp.RequestCtx, grant auth.Grant, size int64) (*objects.Upload, error) {
	if upload, isAdmitted := request.UserValue(admittedUploadKey{}).(*objects.Upload); isAdmitted {
		return upload, nil
	}
	if err := s.AdmitRequest(request, gateway.Request{Operation: gateway.OperationUpload, Grant: grant, IsWholeUpload: true}); err != nil {
		return nil, err
	}
	conn := httpserver.GetConn(request)
	return s.Objects.AdmitUpload(&conn.Trace, size, conn.Ticket.GetMaxWait())
}

// AdmitUploadBody decides whether the server should wait for a whole object. err is the result of the header's checks.
func (s *Server) AdmitUploadBody(request *fasthttp.RequestCtx, grant auth.Grant, size int64, isClientWaiting bool, err error) error {
	// Load and outages are refused later if the body is on its way, because skipping a short one costs less than reconnecting.
	if err != nil && !isClientWaiting && errors.Is(err, s.Link.GetOutage()) && httpserver.CanSkipBody(request) {
		return nil
	}
	if err != nil || !isClientWaiting {
		return err
	}
	upload, err := s.AdmitUpload(request, grant, size)
	if err == nil {
		request.SetUserValue(admittedUploadKey{}, upload)
	}
	return err
}

// RecordUploadBytes counts the bytes of a successful upload.
func (s *Server) RecordUploadBytes(request *fasthttp.RequestCtx, byteCount int64) {
	s.traffic.getByteCounter(request, gateway.OperationUpload).Add(uint64(byteCount))
}
