package native

import (
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// headerScratch holds header values until fasthttp has copied them. It is pooled, so that a read allocates nothing.
var headerScratch = sync.Pool{New: func() any { return new([64]byte) }}

func (g *Gateway) serveDownload(request *fasthttp.RequestCtx, idText []byte) error {
	if err := g.checkTombstone(request, idText); err != nil {
		return err
	}
	conn := httpserver.GetConn(request)
	startedAt := g.Clock.Now()
	authorizedUnix := g.Clock.GetWallTime().Unix()
	id, cacheControl, err := g.authorizeRead(request, idText)
	if err != nil {
		return err
	}
	grant := readGrant{idText, cacheControl, authorizedUnix}
	scratch := headerScratch.Get().(*[64]byte)
	defer headerScratch.Put(scratch)
	etag := id.AppendETag(scratch[:0])
	var uploadUnix int64
	if frontend.HasDateCondition(&request.Request.Header) {
		if uploadUnix, err = g.Objects.ReadUploadTime(&conn.Trace, id); err != nil {
			return err
		}
	}
	status, selected := frontend.EvaluateConditions(&request.Request.Header, etag, uploadUnix, id.Size)
	if status != fasthttp.StatusOK && status != fasthttp.StatusPartialContent {
		return g.respondWithoutContent(request, id, status, grant)
	}
	read := selected
	if request.IsHead() {
		read = objects.Range{}
	}
	if g.rerouteRead(request, id, read.End-read.Start) {
		return nil
	}
	download, err := g.Objects.OpenObject(&conn.Trace, id, read)
	if err != nil {
		return err
	}
	if err = g.PreloadContent(download, startedAt, status, selected, id.Size); err == nil {
		cacheControl, err = g.renewCacheControl(request, grant)
	}
	if err != nil {
		download.Close()
		return err
	}

	g.setCacheExpiry(request, id) // first, or nginx 1.22 obeys max-age=0 and then applies no range or condition
	setValidators(request, status, etag, cacheControl)
	setLastModified(conn, max(uploadUnix, download.UploadUnix), authorizedUnix)
	setContentHeaders(request, id, download.MediaType)
	g.SendContent(request, download, selected, id.Size)
	return nil
}

func setValidators(request *fasthttp.RequestCtx, status int, etag, cacheControl []byte) {
	request.SetStatusCode(status)
	conn := httpserver.GetConn(request)
	conn.AddField(fasthttp.HeaderETag, etag)
	conn.AddField(fasthttp.HeaderCacheControl, cacheControl)
}

// respondWithoutContent answers 304, 412 or 416. Each says that the object exists, so each needs a holder's lease.
func (g *Gateway) respondWithoutContent(request *fasthttp.RequestCtx, id objectid.ID, status int, grant readGrant) error {
	if err := g.Objects.CheckObject(&httpserver.GetConn(request).Trace, id); err != nil {
		return err
	}
	switch status {
	case fasthttp.StatusPreconditionFailed:
		return errPreconditionFailed
	case fasthttp.StatusRequestedRangeNotSatisfiable:
		request.Response.Header.SetBytesV(fasthttp.HeaderContentRange, frontend.AppendContentRange(nil, objects.Range{}, id.Size))
		return errRangeNotSatisfiable
	}
	cacheControl, err := g.renewCacheControl(request, grant)
	if err == nil {
		setValidators(request, status, id.AppendETag(nil), cacheControl)
	}
	return err
}
