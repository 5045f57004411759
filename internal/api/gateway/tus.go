package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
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

	maxMetadataLength = 2048
)

var (
	errTusVersion     = &apiError{fasthttp.StatusPreconditionFailed, "unsupported_tus_version", "Tus-Resumable must be " + tusVersion}
	errTusContentType = &apiError{fasthttp.StatusUnsupportedMediaType, "unsupported_media_type", "Content-Type must be " + tusContentType}
	// errTusStalled replaces 408, after which tus clients give up.
	errTusStalled = &apiError{fasthttp.StatusServiceUnavailable, "upload_stalled", "the body stopped arriving; ask for the offset and resume"}
)

// classifyUploadError returns nil for an error that is not one of slots or resumable uploads.
func classifyUploadError(err error) *apiError {
	switch {
	case errors.Is(err, objects.ErrOtherContent), errors.Is(err, objects.ErrSlotUsed):
		return errUploadURLUsed
	case errors.Is(err, resumable.ErrNotFound):
		return &apiError{fasthttp.StatusNotFound, "not_found", err.Error()}
	case errors.Is(err, resumable.ErrComplete):
		return &apiError{fasthttp.StatusConflict, "upload_conflict", err.Error()}
	case errors.Is(err, resumable.ErrTooManyChunks):
		return &apiError{fasthttp.StatusBadRequest, "invalid_upload", err.Error()}
	}
	return nil
}

// addTusHeaders completes every response below the path of uploads, errors included.
func (g *Gateway) addTusHeaders(request *fasthttp.RequestCtx) {
	if !bytes.HasPrefix(request.Path(), []byte(signedurl.UploadsPath)) {
		return
	}
	header := &request.Response.Header
	header.Set(headerTusResumable, tusVersion)
	header.Set("Tus-Version", tusVersion)
	if request.IsOptions() {
		header.Set("Tus-Extension", "creation,expiration,termination")
		header.Set("Tus-Max-Size", fmt.Sprint(int64(g.options.Config.MaxObjectSize)))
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

func (g *Gateway) serveUploadCreation(request *fasthttp.RequestCtx, _ []byte) error {
	if isPlainUpload(request) {
		return g.serveUpload(request, nil)
	}
	terms, err := g.authorizeUpload(request)
	if err = cmp.Or(err, checkTusVersion(request)); err != nil {
		return err
	}
	initial, err := parseUploadCreation(request, terms)
	if err = cmp.Or(err, g.CheckLink()); err != nil {
		return err
	}
	conn := httpserver.GetConn(request)
	if err := g.cpu.passRequest(conn); err != nil {
		return err
	}
	upload, err := resumable.Create(&conn.Trace, g.objects, initial)
	if err != nil {
		return err
	}
	request.Response.Header.Set(fasthttp.HeaderLocation, signedurl.UploadsPath+"/"+upload.ID)
	respondWithProgress(request, fasthttp.StatusCreated, upload)
	return nil
}

func parseUploadCreation(request *fasthttp.RequestCtx, terms uploadTerms) (initial resumable.State, err error) {
	header := &request.Request.Header
	length, hasLength := parsePosition(header.Peek(headerUploadLength))
	if !hasLength || newRequestBody(request, 0).declaredSize != 0 || hasDigest(header) {
		return initial, newBadRequest("invalid_upload", "the creation of an upload needs Upload-Length, and takes no body or digest")
	}
	if err := (&requestBody{declaredSize: length, limit: terms.maxSize}).checkLimit(); err != nil {
		return initial, err
	}
	initial = resumable.State{Length: length, ObjectTTL: terms.ttl, Metadata: string(header.Peek(headerUploadMetadata))}
	if terms.isSigned {
		initial.Slot = objects.Slot{Name: terms.slot.Name, Lifetime: terms.slot.Lifetime + resumable.Lifetime}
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
			return "", newBadRequest("invalid_upload", "Upload-Metadata must be at most %d bytes of keys with base64 values", maxMetadataLength)
		}
		if slices.Contains([]string{"filetype", "contenttype", "content_type", "content-type"}, strings.ToLower(key)) {
			mediaType = cmp.Or(mediaType, string(value))
		}
	}
	return mediaType, nil
}

// serveResumableUpload serves every method of one upload, because a client may name the method in a header.
func (g *Gateway) serveResumableUpload(request *fasthttp.RequestCtx, idText []byte) (err error) {
	body := newRequestBody(request, 0)
	defer func() {
		if err != nil {
			httpserver.RefuseBody(request, body.size)
		}
	}()
	if err := cmp.Or(checkTusVersion(request), g.cpu.passRequest(body.conn)); err != nil {
		return err
	}
	ctx, status := &body.conn.Trace, fasthttp.StatusNoContent
	upload, err := resumable.Open(ctx, g.objects, string(idText))
	if err != nil {
		return err
	}
	switch cmp.Or(string(request.Request.Header.Peek(headerMethodOverride)), string(request.Method())) {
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
		respondWithProgress(request, status, upload)
	}
	return err
}

func (g *Gateway) appendToUpload(request *fasthttp.RequestCtx, upload *resumable.Upload, body *requestBody) error {
	header := &request.Request.Header
	offset, hasOffset := parsePosition(header.Peek(headerUploadOffset))
	switch body.limit = upload.Length - upload.Offset; {
	case string(header.ContentType()) != tusContentType:
		return errTusContentType
	case !hasOffset || hasDigest(header) || len(header.Peek("Upload-Checksum")) > 0:
		return newBadRequest("invalid_upload", "PATCH needs Upload-Offset, and cannot verify a digest")
	case offset != upload.Offset:
		return &apiError{fasthttp.StatusConflict, "upload_conflict", fmt.Sprintf("Upload-Offset is %d, expected %d", offset, upload.Offset)}
	}
	if err := cmp.Or(checkBodyIsWhole(header), body.checkLimit()); err != nil {
		return err
	}
	// This refuses before the body. The bytes take their own admission once they have arrived.
	admitted, err := g.objects.AdmitUpload(&body.conn.Trace, body.limit, g.options.Config.MaxQueueDelay.Get())
	if err != nil {
		return err
	}
	_ = admitted.Close()
	body.conn.BeginUpload(g.link.CheckLink)
	if err = upload.AppendBytes(&body.conn.Trace, body); errors.Is(err, errRequestTimeout) {
		return errTusStalled
	} else if err == nil {
		g.traffic.recordBytes(request, operationUpload, body.size)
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
	}
}
