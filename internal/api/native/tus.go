package native

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/resumable"
)

// The names of tus 1.0.0, the protocol of resumable uploads.
const (
	tusVersion           = "1.0.0"
	tusContentType       = "application/offset+octet-stream"
	headerTusResumable   = "Tus-Resumable"
	headerUploadLength   = "Upload-Length"
	headerUploadOffset   = "Upload-Offset"
	headerUploadMetadata = "Upload-Metadata"
	headerMethodOverride = "X-HTTP-Method-Override"
	headerObjectID       = "Haystore-Object-Id"
	headerCompletion     = "Haystore-Completion"

	maxMetadataLength = 2048
)

var (
	errTusVersion      = frontend.NewError(fasthttp.StatusPreconditionFailed, "unsupported_tus_version", "Tus-Resumable must be "+tusVersion)
	errTusContentType  = frontend.NewError(fasthttp.StatusUnsupportedMediaType, "unsupported_media_type", "Content-Type must be "+tusContentType)
	errInvalidCreation = frontend.NewBadRequest("invalid_upload", "the creation of an upload needs Upload-Length, and takes no body or digest")
	// errTusStalled replaces 408, after which tus clients give up.
	errTusStalled = frontend.NewError(fasthttp.StatusServiceUnavailable, "upload_stalled", "the body stopped arriving; ask for the offset and resume")
)

// classifyUploadError returns nil for an error that is not one of idempotency records or resumable uploads.
func classifyUploadError(err error) *frontend.Error {
	switch {
	case errors.Is(err, objects.ErrOtherContent), errors.Is(err, objects.ErrIdempotencyRecordUsed):
		return errUploadURLUsed
	case errors.Is(err, objects.ErrObjectDeleted):
		return frontend.NewError(fasthttp.StatusGone, "object_deleted", objects.ErrObjectDeleted.Error())
	case errors.Is(err, objects.ErrObjectExpired):
		return frontend.NewError(fasthttp.StatusGone, "object_expired", objects.ErrObjectExpired.Error())
	case errors.Is(err, objects.ErrUpgradePending):
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", objects.ErrUpgradePending.Error())
	case errors.Is(err, register.ErrMayBeLost):
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", "the state of this signed path or resumable upload may have been lost with its nodes; use a new one")
	case errors.Is(err, resumable.ErrNotFound):
		return frontend.NewError(fasthttp.StatusNotFound, "not_found", err.Error())
	case errors.Is(err, resumable.ErrComplete), errors.Is(err, resumable.ErrOverlap):
		return frontend.NewError(fasthttp.StatusConflict, "upload_conflict", err.Error())
	case errors.Is(err, resumable.ErrCompleting):
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", resumable.ErrCompleting.Error())
	case errors.Is(err, resumable.ErrTooManyChunks):
		return frontend.NewError(fasthttp.StatusBadRequest, "invalid_upload", err.Error())
	}
	return nil
}

// addTusHeaders completes every response below the path of uploads, errors included.
func (g *Gateway) addTusHeaders(request *fasthttp.RequestCtx) {
	if !bytes.HasPrefix(request.Path(), []byte(signedurl.UploadsPath)) && !httpserver.GetConn(request).IsResumableUpload {
		return
	}
	header := &request.Response.Header
	header.Set(headerTusResumable, tusVersion)
	header.Set("Tus-Version", tusVersion)
	if request.IsOptions() {
		header.Set("Tus-Extension", "creation,expiration,termination")
		header.Set("Tus-Max-Size", fmt.Sprint(int64(g.Config.MaxObjectSize)))
	}
}

// isPlainUpload tells the uploads whose body is a whole object from those of tus.
func isPlainUpload(request *fasthttp.RequestCtx) bool {
	if path := request.Path(); string(path) != signedurl.UploadsPath {
		return string(path) == objectsPath
	}
	header := &request.Request.Header
	return len(header.Peek(headerTusResumable))+len(header.Peek(headerUploadLength)) == 0 && request.QueryArgs().Has("signature")
}

func checkTusVersion(request *fasthttp.RequestCtx) error {
	if string(request.Request.Header.Peek(headerTusResumable)) != tusVersion {
		return errTusVersion
	}
	return nil
}

// admitTusBody makes the checks that need no body, if their refusal can replace "100 Continue".
func (g *Gateway) admitTusBody(request *fasthttp.RequestCtx, idText []byte, isClientWaiting bool) error {
	if httpserver.GetConn(request).IsResumableUpload = true; !isClientWaiting {
		return nil
	}
	if string(request.Path()) == signedurl.UploadsPath {
		_, _, err := g.checkUploadCreation(request)
		return err
	}
	upload, err := g.openUpload(request, idText)
	if err != nil || getTusMethod(request) != fasthttp.MethodPatch {
		return err
	}
	return g.checkPatch(request, upload, frontend.NewRequestBody(request, 0))
}

func getTusMethod(request *fasthttp.RequestCtx) string {
	if !request.IsPost() {
		return string(request.Method())
	}
	return cmp.Or(string(request.Request.Header.Peek(headerMethodOverride)), string(request.Method()))
}

func (g *Gateway) openUpload(request *fasthttp.RequestCtx, idText []byte) (*resumable.Upload, error) {
	conn := httpserver.GetConn(request)
	if err := cmp.Or(checkTusVersion(request), g.admitRequest(request, gateway.OperationUpload, nil)); err != nil {
		return nil, err
	}
	if err := refuseConditions(request, "a resumable upload", writeConditions); err != nil && getTusMethod(request) != fasthttp.MethodHead {
		return nil, err
	}
	if err := g.checkUploadGeneration(request.Path(), idText); err != nil {
		return nil, err
	}
	upload, err := resumable.Open(&conn.Trace, g.Objects, string(idText))
	if err != nil {
		return nil, err
	}
	if _, err = g.Tenants.GetTenant(upload.Tenant); err == nil {
		conn.Tenant = upload.Tenant
	}
	upload.CheckAccess = func() error { return g.Tenants.CheckKey(upload.AccessKey) }
	if err == nil && getTusMethod(request) != fasthttp.MethodDelete { // a termination only frees the chunks
		err = upload.CheckAccess()
	}
	return upload, err
}

func (g *Gateway) serveUploadCreation(request *fasthttp.RequestCtx, _ []byte) error {
	if isPlainUpload(request) {
		return g.serveUpload(request, nil)
	}
	initial, terms, err := g.checkUploadCreation(request)
	if err != nil {
		return err
	}
	// Some proxies forward a POST without Content-Length as an empty chunked body.
	body := frontend.NewRequestBody(request, 0)
	if _, err := io.Copy(io.Discard, body); err != nil {
		if httpserver.RefuseBody(request, body.Size); body.Size > 0 {
			return errInvalidCreation
		}
		return err
	}
	if err := g.checkUploadCredential(request, terms); err != nil {
		return err
	}
	conn := httpserver.GetConn(request)
	upload, err := resumable.Create(&conn.Trace, g.Objects, initial)
	if err != nil {
		return err
	}
	request.Response.Header.Set(fasthttp.HeaderLocation, g.formatUploadLocation(upload.ID))
	respondWithProgress(request, fasthttp.StatusCreated, upload)
	return nil
}

func (g *Gateway) checkUploadCreation(request *fasthttp.RequestCtx) (initial resumable.State, terms uploadTerms, err error) {
	terms, err = g.authorizeUpload(request)
	if err = cmp.Or(err, checkTusVersion(request), refuseConditions(request, "an upload", creationConditions)); err != nil {
		return initial, terms, err
	}
	initial, err = parseUploadCreation(request, terms)
	headers, headersErr := parseStoredHeaders(&request.Request.Header)
	initial.Headers = []byte(headers)
	return initial, terms, cmp.Or(err, headersErr, g.Tenants.CheckQuota(terms.tenant, initial.Length), g.CheckLink())
}

func parseUploadCreation(request *fasthttp.RequestCtx, terms uploadTerms) (initial resumable.State, err error) {
	header := &request.Request.Header
	if len(header.Peek("Upload-Concat")) > 0 { // each partial upload would become a permanent object
		return initial, frontend.NewBadRequest("invalid_upload", "Upload-Concat is not supported; turn off the client's parallel uploads")
	}
	length, hasLength := frontend.ParsePosition(header.Peek(headerUploadLength))
	if !hasLength || frontend.NewRequestBody(request, 0).DeclaredSize > 0 || hasDigest(header) {
		return initial, errInvalidCreation
	}
	if err := (&frontend.RequestBody{DeclaredSize: length, Limit: terms.maxSize}).CheckLimit(); err != nil {
		return initial, err
	}
	initial = resumable.State{Tenant: terms.tenant, AccessKey: terms.accessKey, Length: length, ObjectTTL: terms.ttl, Metadata: string(header.Peek(headerUploadMetadata))}
	if terms.isSigned {
		initial.IdempotencyRecord = terms.idempotency
		initial.IdempotencyRecord.Lifetime += resumable.Lifetime
	}
	if initial.MediaType, err = parseMetadataType(initial.Metadata); err == nil {
		initial.MediaType, err = terms.selectMediaType(initial.MediaType)
	}
	return initial, err
}

// parseMetadataType returns the media type in Upload-Metadata, under any of the keys that common clients use.
func parseMetadataType(metadata string) (mediaType string, _ error) {
	for pair := range strings.SplitSeq(metadata, ",") {
		key, encoded, _ := strings.Cut(strings.TrimSpace(pair), " ")
		value, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(metadata) > maxMetadataLength {
			return "", frontend.NewBadRequest("invalid_upload", "Upload-Metadata must be at most %d bytes of keys with base64 values", maxMetadataLength)
		}
		if slices.Contains([]string{"filetype", "contenttype", "content_type", "content-type"}, strings.ToLower(key)) {
			mediaType = cmp.Or(mediaType, string(value))
		}
	}
	return mediaType, nil
}

// serveResumableUpload serves every method of one upload, because a client may name the method in a header.
func (g *Gateway) serveResumableUpload(request *fasthttp.RequestCtx, idText []byte) (err error) {
	body := frontend.NewRequestBody(request, 0)
	defer func() {
		if err != nil {
			httpserver.RefuseBody(request, body.Size)
		}
	}()
	ctx, status := &body.Conn.Trace, fasthttp.StatusNoContent
	upload, err := g.openUpload(request, idText)
	if err != nil {
		return err
	}
	switch getTusMethod(request) {
	case fasthttp.MethodHead:
		status = fasthttp.StatusOK
	case fasthttp.MethodPatch:
		err = g.appendToUpload(request, upload, body)
	case fasthttp.MethodDelete:
		err = upload.Terminate(ctx)
	default:
		err = errMethodNotAllowed
	}
	if err == nil {
		err = upload.CheckObject(ctx)
	}
	if err == nil {
		respondWithProgress(request, status, upload)
	}
	return err
}

// checkPatch makes every check that needs no body, and sets the body's limit.
func (g *Gateway) checkPatch(request *fasthttp.RequestCtx, upload *resumable.Upload, body *frontend.RequestBody) error {
	header := &request.Request.Header
	offset, hasOffset := frontend.ParsePosition(header.Peek(headerUploadOffset))
	switch body.Limit = upload.Length - upload.Offset; {
	case string(header.ContentType()) != tusContentType:
		return errTusContentType
	case !hasOffset || hasDigest(header) || len(header.Peek("Upload-Checksum")) > 0:
		return frontend.NewBadRequest("invalid_upload", "PATCH needs Upload-Offset, and cannot verify a digest")
	case offset != upload.Offset:
		return frontend.NewError(fasthttp.StatusConflict, "upload_conflict", fmt.Sprintf("Upload-Offset is %d, expected %d", offset, upload.Offset))
	}
	if err := cmp.Or(frontend.CheckBodyIsWhole(header), body.CheckLimit()); err != nil {
		return err
	}
	if upload.Lease.IsActive {
		return g.CheckLink() // the request probably only waits for the completion that has the admission
	}
	if err := g.Tenants.CheckQuota(upload.Tenant, upload.Length); err != nil && upload.Object == nil { // the creation has reserved nothing
		return err
	}
	// This refuses before the body. The bytes take their own admission once they have arrived.
	admitted, err := g.Objects.AdmitUpload(&body.Conn.Trace, body.Limit, g.Config.MaxQueueDelay.Get())
	if err != nil {
		return err
	}
	return admitted.Close()
}

func (g *Gateway) appendToUpload(request *fasthttp.RequestCtx, upload *resumable.Upload, body *frontend.RequestBody) error {
	err := g.checkPatch(request, upload, body)
	if err != nil {
		return err
	}
	shouldStopWaiting := func() bool { return g.IsStopping() || body.Conn.IsClientGone() }
	body.Conn.BeginUpload(g.Link.CheckLink)
	if err = upload.AppendBytes(&body.Conn.Trace, body, shouldStopWaiting); errors.Is(err, frontend.ErrRequestTimeout) {
		return errTusStalled
	} else if err == nil {
		g.RecordUploadBytes(request, body.Size)
	}
	return err
}

func respondWithProgress(request *fasthttp.RequestCtx, status int, upload *resumable.Upload) {
	header := &request.Response.Header
	header.SetStatusCode(status)
	header.Set(fasthttp.HeaderCacheControl, "no-store")
	if upload.ExpiresUnix == 0 {
		return
	}
	header.Set(headerUploadOffset, fmt.Sprint(upload.Offset))
	header.Set(headerUploadLength, fmt.Sprint(upload.Length))
	header.Set("Upload-Expires", time.Unix(upload.ExpiresUnix, 0).UTC().Format(http.TimeFormat))
	if upload.Metadata != "" {
		header.Set(headerUploadMetadata, upload.Metadata)
	}
	if upload.Object != nil {
		header.Set(headerObjectID, upload.Object.String())
	} else if upload.Lease.IsActive {
		header.Set(headerCompletion, fmt.Sprint(upload.Lease.RenewalCount))
	}
}
