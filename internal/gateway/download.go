package gateway

import (
	"bytes"
	"context"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/httpserver"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/manifest"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/objectid"
)

// maxReadGap is how many unneeded bytes are read to get a range and the stored media type, which follows the
// content, with one seek. A hard disk transfers about as much in the time of a second seek.
const maxReadGap = 1 << 20

// download is the body of a response to a read. It is pooled, so that a read allocates nothing.
type download struct {
	gateway *Gateway
	// result holds the bytes to send next, and reservedBytes is this download's share of the read budget.
	result        reader.Result
	reservedBytes int
	// parts is set for an object with a manifest.
	parts *partReader
	// scratch holds header values until fasthttp has copied them.
	scratch [64]byte
}

var downloads = sync.Pool{New: func() any { return &download{} }}

// newProbe returns the query that only checks whether the object exists. Callers add the fields to read.
func newProbe(id objectid.ID) reader.Query {
	query := reader.Query{Needle: id.Needle, Layout: needle.Layout{MediaTypeLength: int(id.MediaTypeLength)}}
	if id.IsManifest {
		query.Layout.ContentLength = manifest.GetEncodedLength(id.Size)
	} else {
		query.Layout.ContentLength, query.Checksum, query.HasChecksum = int(id.Size), id.Checksum, true
	}
	return query
}

func (g *Gateway) serveDownload(request *fasthttp.RequestCtx, idText []byte) error {
	id, cacheControl, err := g.authorizeRead(request, idText)
	if err != nil {
		return err
	}
	d := downloads.Get().(*download)
	d.gateway = g
	etag := appendETag(d.scratch[:0], id)
	status, selected := evaluateConditions(&request.Request.Header, etag, id.Size)
	if status != fasthttp.StatusOK && status != fasthttp.StatusPartialContent {
		defer d.Close()
		return d.respondWithoutContent(request, id, status, cacheControl)
	}
	mediaType, err := d.openObject(id, selected, request.IsHead())
	if err != nil {
		d.Close()
		return err
	}

	header, conn := &request.Response.Header, httpserver.GetConn(request)
	setValidators(request, status, etag, cacheControl)
	if id.MediaCode != 0 {
		header.SetContentType(objectid.GetMediaType(id.MediaCode))
	} else {
		header.SetContentTypeBytes(mediaType)
	}
	conn.AddField(fasthttp.HeaderAcceptRanges, []byte("bytes"))
	conn.AddField(fasthttp.HeaderXContentTypeOptions, []byte("nosniff"))
	conn.AddField(fasthttp.HeaderContentSecurityPolicy, selectSecurityPolicy(header.ContentType()))
	if status == fasthttp.StatusPartialContent {
		header.SetBytesV(fasthttp.HeaderContentRange, appendContentRange(d.scratch[:0], selected, id.Size))
	}
	if !request.IsHead() {
		g.traffic.recordBytes(request, operationRead, selected.end-selected.start)
	}
	httpserver.SetBody(request, d, selected.end-selected.start)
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
	if isPlayable && !bytes.ContainsAny(mediaType, ",+") {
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
func (d *download) respondWithoutContent(request *fasthttp.RequestCtx, id objectid.ID, status int, cacheControl []byte) error {
	if err := d.readNeedle(newProbe(id)); err != nil {
		return err
	}
	switch status {
	case fasthttp.StatusPreconditionFailed:
		return errPreconditionFailed
	case fasthttp.StatusRequestedRangeNotSatisfiable:
		request.Response.Header.SetBytesV(fasthttp.HeaderContentRange, appendContentRange(d.scratch[:0], byteRange{}, id.Size))
		return errRangeNotSatisfiable
	}
	setValidators(request, status, appendETag(d.scratch[:0], id), cacheControl)
	return nil
}

// openObject reads and verifies the selected bytes, or the first of them if the object has parts. It returns the
// media type if the needle stores it.
func (d *download) openObject(id objectid.ID, selected byteRange, isHead bool) (mediaType []byte, err error) {
	query := newProbe(id)
	query.WithMediaType = id.MediaCode == 0
	if isHead {
		err = d.readNeedle(query)
		return d.result.MediaType, err
	}
	if id.IsManifest {
		return d.openParts(id, selected)
	}
	if query.WithMediaType && id.Size-selected.end > maxReadGap {
		if err := d.readNeedle(query); err != nil {
			return nil, err
		}
		mediaType, query.WithMediaType = bytes.Clone(d.result.MediaType), false
		d.result.Release()
	}
	query.Content, query.WithContent = needle.Span{Offset: int(selected.start), Length: int(selected.end - selected.start)}, true
	if err = d.readNeedle(query); query.WithMediaType {
		mediaType = d.result.MediaType
	}
	return mediaType, err
}

func (d *download) reserveMemory(size int) error {
	if !d.gateway.readBudget.tryReserve(size) {
		return errMemoryExhausted
	}
	d.reservedBytes += size
	return nil
}

func (d *download) readNeedle(query reader.Query) error {
	if err := d.reserveMemory(query.LocateRecord().Length); err != nil {
		return err
	}
	return d.gateway.reader.ReadNeedle(context.Background(), query, &d.result)
}

// ReadPieces implements httpserver.Body.
func (d *download) ReadPieces() ([][]byte, error) {
	if d.parts != nil {
		return d.parts.readPieces()
	}
	return d.result.Pieces, nil
}

// SharePages implements buffer.PageSharer for the last result of ReadPieces.
func (d *download) SharePages() bool {
	if d.parts != nil {
		return d.parts.sent.result.SharePages()
	}
	return d.result.SharePages()
}

// Close implements httpserver.Body.
func (d *download) Close() {
	if d.parts != nil {
		d.parts.close()
	}
	d.result.Release()
	d.gateway.readBudget.Release(d.reservedBytes)
	d.gateway, d.reservedBytes, d.parts = nil, 0, nil
	downloads.Put(d)
}
