package native

import (
	"cmp"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/gateway/objects"
)

const defaultMediaType = "application/octet-stream"

// parsedUpload is a request whose body is a whole object.
type parsedUpload struct {
	terms   uploadTerms
	attempt uploadtoken.Attempt
	body    *frontend.RequestBody
	content objects.Content
}

// parseUpload makes every check of the request that needs no body. The result's body is set even after an error.
func (g *Gateway) parseUpload(request *fasthttp.RequestCtx) (parsed parsedUpload, err error) {
	header := &request.Request.Header
	parsed.terms, err = g.authorizeUpload(request)
	parsed.body = frontend.NewRequestBody(request, parsed.terms.maxSize)
	if err = cmp.Or(err, parsed.body.CheckLimit(), refuseConditions(request, "an upload", creationConditions)); err != nil {
		return parsed, err
	}
	if err := frontend.CheckBodyIsWhole(header); err != nil {
		request.SetConnectionClose()
		return parsed, err
	}
	if parsed.attempt, err = parseAttempt(header, parsed.terms); err != nil {
		return parsed, err
	}
	mediaType, err := parsed.terms.selectMediaType(string(header.ContentType()))
	if err == nil && parsed.terms.ttl != 0 {
		err = g.AwaitUploadTime()
	}
	if err != nil {
		return parsed, err
	}
	headers, err := parseStoredHeaders(header)
	if err != nil {
		return parsed, err
	}
	digests, err := newDigestChecker(header)
	if len(digests) > 0 {
		parsed.body.Observer = digests
	}
	body, terms := parsed.body, parsed.terms
	parsed.content = objects.Content{
		Body: parsed.body, MediaType: mediaType, Headers: headers, TTL: parsed.terms.ttl, IsAbandoned: parsed.body.Conn.IsClientGone,
		VerifyBody: func(checksum uint32) error {
			err := cmp.Or(digests.verifyDigests(header, checksum), g.checkUploadCredential(request, terms))
			if err == nil && body.DeclaredSize < 0 {
				return g.Tenants.CheckQuota(terms.tenant, body.Size)
			}
			return err
		},
	}
	return parsed, cmp.Or(err, g.Tenants.CheckQuota(parsed.terms.tenant, parsed.body.DeclaredSize), g.CheckLink())
}

// admitUploadBody decides whether the server should wait for an upload's body.
func (g *Gateway) admitUploadBody(request *fasthttp.RequestCtx, idText []byte, isClientWaiting bool) error {
	httpserver.GetConn(request).BeginUpload(g.Link.CheckLink)
	if !isPlainUpload(request) {
		return g.admitTusBody(request, idText, isClientWaiting)
	}
	parsed, err := g.parseUpload(request)
	return g.AdmitUploadBody(request, g.getAdmissionGrant(request), parsed.body.DeclaredSize, isClientWaiting, err)
}

func (g *Gateway) serveUpload(request *fasthttp.RequestCtx, _ []byte) (err error) {
	parsed, err := g.parseUpload(request)
	body := parsed.body
	defer func() {
		if err != nil {
			httpserver.RefuseBody(request, body.Size)
		}
	}()
	if err != nil {
		return err
	}
	upload, err := g.AdmitUpload(request, g.getAdmissionGrant(request), body.DeclaredSize)
	if err != nil {
		return err
	}
	defer upload.Close()
	upload.Tenant = parsed.terms.tenant
	body.Conn.BeginUpload(upload.GetFailure)
	id, err := g.storeOnce(upload, parsed)
	body.Conn.BeginUpload(g.Link.CheckLink) // for skipping the rest of a refused body
	if err != nil {
		return err
	}
	idText, etag := id.String(), id.AppendETag(nil)
	request.Response.Header.Set(fasthttp.HeaderLocation, objectsPath+"/"+idText)
	body.Conn.AddField(fasthttp.HeaderETag, etag)
	g.addUploadToken(request, parsed)
	g.RecordUploadBytes(request, id.Size)
	respondJSON(request, fasthttp.StatusCreated, struct {
		ID      string `json:"id"`
		Size    int64  `json:"size"`
		ETag    string `json:"etag"`
		Expires uint32 `json:"expires,omitempty"`
	}{idText, id.Size, string(etag), id.ExpiresUnix})
	return nil
}
