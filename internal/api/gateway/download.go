package gateway

import (
	"bytes"
	"errors"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/writer"
)

// headerScratch holds header values until fasthttp has copied them. It is pooled, so that a read allocates nothing.
var headerScratch = sync.Pool{New: func() any { return new([64]byte) }}

// awaitUnknownKey authorizes a read whose key needs a call, without holding a unit of the CPU limiter. During a site
// outage each such read waits for a timeout, and would keep other reads out.
func (g *Gateway) awaitUnknownKey(request *fasthttp.RequestCtx, idText []byte) error {
	if id, err := objectid.Parse(idText); errors.Is(err, objectid.ErrMalformed) || g.routes.HasKey(id.Needle.Volume) {
		return nil
	}
	err := g.cpu.passRequest(httpserver.GetConn(request))
	if err == nil {
		_, _, err = g.authorizeRead(request, idText)
	}
	return err
}

func (g *Gateway) serveDownload(request *fasthttp.RequestCtx, idText []byte) error {
	if err := g.checkTombstone(request, idText); err != nil {
		return err
	}
	if err := g.awaitUnknownKey(request, idText); err != nil {
		return err
	}
	conn := httpserver.GetConn(request)
	if err := g.cpu.admitRequest(conn); err != nil {
		return err
	}
	held := g.cpu.Limiter
	defer func() {
		if held != nil {
			held.Release(1)
		}
	}()
	authorizedUnix := g.options.Clock.GetWallTime().Unix()
	id, cacheControl, err := g.authorizeRead(request, idText)
	if err != nil {
		return err
	}
	grant := readGrant{idText, cacheControl, authorizedUnix}
	scratch := headerScratch.Get().(*[64]byte)
	defer headerScratch.Put(scratch)
	etag := id.AppendETag(scratch[:0])
	status, selected := evaluateConditions(&request.Request.Header, etag, id.Size)
	if status != fasthttp.StatusOK && status != fasthttp.StatusPartialContent {
		return g.respondWithoutContent(request, id, status, grant)
	}
	read := selected
	if request.IsHead() {
		read = objects.Range{}
	}
	if read.End-read.Start > writer.MaxImageBytes {
		held = nil
		if err := g.cpu.admitClipRead(conn); err != nil {
			return err
		}
		held = g.cpu.clipReads
	}
	download, err := g.objects.OpenObject(&conn.Trace, id, read)
	if err != nil {
		return err
	}
	if cacheControl, err = g.renewCacheControl(request, grant); err != nil {
		download.Close()
		return err
	}

	header := &request.Response.Header
	g.setCacheExpiry(request, id) // first, or nginx 1.22 obeys max-age=0 and then applies no range or condition
	setValidators(request, status, etag, cacheControl)
	if id.MediaCode != 0 {
		header.SetContentType(objectid.GetMediaType(id.MediaCode))
	} else {
		header.SetContentTypeBytes(download.MediaType)
	}
	conn.AddField(fasthttp.HeaderAcceptRanges, []byte("bytes"))
	conn.AddField(fasthttp.HeaderXContentTypeOptions, []byte("nosniff"))
	conn.AddField(fasthttp.HeaderContentSecurityPolicy, selectSecurityPolicy(header.ContentType()))
	if status == fasthttp.StatusPartialContent {
		header.SetBytesV(fasthttp.HeaderContentRange, appendContentRange(scratch[:0], selected, id.Size))
	}
	g.traffic.recordBytes(request, operationRead, read.End-read.Start)
	httpserver.SetBody(request, download, selected.End-selected.Start)
	return nil
}

var (
	documentPolicy = []byte("sandbox")
	playerPolicy   = []byte("sandbox allow-same-origin")
)

// selectSecurityPolicy keeps stored HTML or SVG from running as a page of the gateway's origin. Neither policy allows
// scripts. Audio and video keep their origin, because Chromium's player cannot load a clip that is opened in a tab
// without one. A list of types or a "+xml" suffix could make a browser render a document instead.
func selectSecurityPolicy(mediaType []byte) []byte {
	isPlayable := bytes.HasPrefix(mediaType, []byte("video/")) || bytes.HasPrefix(mediaType, []byte("audio/"))
	// Browsers split the field at commas, and take the last piece that is a type. "codecs=vp8,opus" has no second one.
	if isPlayable && bytes.Count(mediaType, []byte("/")) == 1 && !bytes.Contains(mediaType, []byte("+")) {
		return playerPolicy
	}
	return documentPolicy
}

func setValidators(request *fasthttp.RequestCtx, status int, etag, cacheControl []byte) {
	request.SetStatusCode(status)
	conn := httpserver.GetConn(request)
	conn.AddField(fasthttp.HeaderETag, etag)
	conn.AddField(fasthttp.HeaderCacheControl, cacheControl)
}

// respondWithoutContent answers 304, 412 or 416. Each says that the object exists, so each needs a holder's lease.
func (g *Gateway) respondWithoutContent(request *fasthttp.RequestCtx, id objectid.ID, status int, grant readGrant) error {
	if err := g.objects.CheckObject(&httpserver.GetConn(request).Trace, id); err != nil {
		return err
	}
	switch status {
	case fasthttp.StatusPreconditionFailed:
		return errPreconditionFailed
	case fasthttp.StatusRequestedRangeNotSatisfiable:
		request.Response.Header.SetBytesV(fasthttp.HeaderContentRange, appendContentRange(nil, objects.Range{}, id.Size))
		return errRangeNotSatisfiable
	}
	cacheControl, err := g.renewCacheControl(request, grant)
	if err == nil {
		setValidators(request, status, id.AppendETag(nil), cacheControl)
	}
	return err
}
