package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/sys/panics"
)

const defaultMediaType = "application/octet-stream"

// admittedUploadKey names the user value that carries an *objects.Upload from admitBody to serveUpload. fasthttp closes
// it if the handler never runs.
type admittedUploadKey struct{}

// parsedUpload is a request whose body is a whole object.
type parsedUpload struct {
	terms   uploadTerms
	body    *requestBody
	content objects.Content
}

// awaitUploadTime lets a gateway that has just started wait for the site's time, unless the link is down.
func (g *Gateway) awaitUploadTime() error {
	g.link.WatchLink()
	_, err := g.objects.AwaitConfirmedTime(context.Background())
	return err
}

// parseUpload makes every check of the request that needs no body. The result's body is set even after an error.
func (g *Gateway) parseUpload(request *fasthttp.RequestCtx) (parsed parsedUpload, err error) {
	header := &request.Request.Header
	parsed.terms, err = g.authorizeUpload(request)
	parsed.body = newRequestBody(request, parsed.terms.maxSize)
	if err = cmp.Or(err, parsed.body.checkLimit()); err != nil {
		return parsed, err
	}
	if err := checkBodyIsWhole(header); err != nil {
		request.SetConnectionClose()
		return parsed, err
	}
	mediaType, err := parsed.terms.selectMediaType(string(header.ContentType()))
	if err == nil && parsed.terms.ttl != 0 {
		err = g.awaitUploadTime()
	}
	if err != nil {
		return parsed, err
	}
	digests, err := newDigestChecker(header)
	if len(digests) > 0 {
		parsed.body.observer = digests
	}
	parsed.content = objects.Content{
		Body: parsed.body, MediaType: mediaType, TTL: parsed.terms.ttl, IsAbandoned: parsed.body.conn.IsClientGone,
		VerifyBody: func(checksum uint32) error { return digests.verifyDigests(header, checksum) },
	}
	return parsed, cmp.Or(err, g.CheckLink())
}

// admitUpload waits for the CPU and for the appends, together for at most Config.MaxQueueDelay.
func (g *Gateway) admitUpload(request *fasthttp.RequestCtx, body *requestBody) (*objects.Upload, error) {
	if upload, isAdmitted := request.UserValue(admittedUploadKey{}).(*objects.Upload); isAdmitted {
		return upload, nil
	}
	start, maxWait := time.Now(), g.options.Config.MaxQueueDelay.Get()
	if err := g.cpu.passRequest(body.conn); err != nil {
		return nil, err
	}
	if maxWait > 0 {
		maxWait = max(maxWait-time.Since(start), time.Nanosecond)
	}
	return g.objects.AdmitUpload(&httpserver.GetConn(request).Trace, body.declaredSize, maxWait)
}

// admitUploadBody decides whether the server should wait for an upload's body.
func (g *Gateway) admitUploadBody(request *fasthttp.RequestCtx, idText []byte, isClientWaiting bool) (err error) {
	defer panics.Recover("request", &err)
	httpserver.GetConn(request).BeginUpload(g.link.CheckLink)
	if !isPlainUpload(request) {
		return g.admitTusBody(request, idText, isClientWaiting)
	}
	parsed, err := g.parseUpload(request)
	// Load is refused later if the body is on its way, because skipping a short one costs less than reconnecting.
	if err != nil || !isClientWaiting {
		return err
	}
	upload, err := g.admitUpload(request, parsed.body)
	if err == nil {
		request.SetUserValue(admittedUploadKey{}, upload)
	}
	return err
}

func (g *Gateway) serveUpload(request *fasthttp.RequestCtx, _ []byte) (err error) {
	parsed, err := g.parseUpload(request)
	body := parsed.body
	defer func() {
		if err != nil {
			httpserver.RefuseBody(request, body.size)
		}
	}()
	if err != nil {
		return err
	}
	upload, err := g.admitUpload(request, body)
	if err != nil {
		return err
	}
	defer upload.Close()
	body.conn.BeginUpload(upload.GetFailure)
	id, err := g.storeOnce(upload, parsed)
	body.conn.BeginUpload(g.link.CheckLink) // for skipping the rest of a refused body
	if err != nil {
		return err
	}
	idText, etag := id.String(), id.AppendETag(nil)
	request.Response.Header.Set(fasthttp.HeaderLocation, objectsPath+"/"+idText)
	body.conn.AddField(fasthttp.HeaderETag, etag)
	g.traffic.recordBytes(request, operationUpload, id.Size)
	respondJSON(request, fasthttp.StatusCreated, struct {
		ID      string `json:"id"`
		Size    int64  `json:"size"`
		ETag    string `json:"etag"`
		Expires uint32 `json:"expires,omitempty"`
	}{idText, id.Size, string(etag), id.ExpiresUnix})
	return nil
}
