package httpserver

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/valyala/fasthttp"
)

// fasthttp takes about 75 bytes for each field, cookie and query argument, which may be 2 bytes of input, and keeps those
// arrays for later requests. So no connection may wait for its client with the arrays of a large header.
const (
	// MaxFieldCount bounds each of a request's header fields, announced trailer fields and query arguments.
	MaxFieldCount = 256
	// maxRetainedHeaderBytes is the largest header whose arrays are kept. It also bounds a connection's first read, whose
	// arrays cannot be dropped.
	maxRetainedHeaderBytes = 2 << 10
	// chunkedLength is fasthttp's ContentLength of a chunked body.
	chunkedLength = -1
)

// Causes for Options.HandleMalformed.
var (
	ErrTooManyFields    = errors.New("the request has too many header fields or query arguments")
	ErrAmbiguousFraming = errors.New("a Transfer-Encoding must be chunked, and excludes Content-Length")
)

func (o *Options) handleRequest(request *fasthttp.RequestCtx) {
	conn, header := GetConn(request), &request.Request.Header
	if conn.isReadingHeader && !o.acceptHeader(request) {
		return
	}
	headerBytes, isChunked := len(header.RequestURI())+len(header.RawHeaders()), header.ContentLength() == chunkedLength
	if o.Handle(request); conn.earlyPreamble != nil {
		conn.finishEarlyResponse()
		request.SetConnectionClose()
	}
	// The FIN has to arrive with the last byte. Otherwise a balancer may close first, and hold its port in TIME_WAIT.
	if header.ConnectionClose() {
		conn.socket.CorkOutput()
	}
	bypassWriteBuffer(request)
	if !conn.hasRegularSlot || conn.listener.waitingCount.Load() > 0 || conn.plainHealthCheck != nil {
		request.SetConnectionClose()
		conn.ExpectUnreadInput()
	}
	// Each array element keeps its longest value, so small headers add up too.
	if headerBytes > maxRetainedHeaderBytes || rand.N(MaxHeaderBytes) < headerBytes {
		conn.dropParsedFields()
	}
	if isChunked { // fasthttp parses the trailer when it skips an unread body
		conn.checkUpload = conn.dropIncompleteTrailer
		request.SetUserValue(trailerCleanup{}, trailerCleanup{conn})
	}
}

// acceptHeader runs once for each complete header. If it returns false, it has set the response.
func (o *Options) acceptHeader(request *fasthttp.RequestCtx) bool {
	conn := GetConn(request)
	conn.request, conn.isReadingHeader = &request.Request, false
	conn.idleSince.Store(0)
	err, isHealthCheck := checkHeader(&request.Request.Header), o.IsHealthCheck(request.Path())
	if isHealthCheck && conn.usesTLS() {
		conn.listener.healthCheckers.addAddress(request.RemoteIP())
	}
	if err == nil && !conn.hasRegularSlot && (!isHealthCheck || request.Request.Header.ContentLength() > 0) {
		err = conn.listener.promoteConn(conn, request.Path())
	}
	if err != nil {
		o.refuseRequest(request, err)
		return false
	}
	if length := request.Request.Header.ContentLength(); length == chunkedLength {
		conn.BeginUpload(conn.dropIncompleteTrailer)
	} else if length > 0 {
		conn.BeginUpload(func() error { return nil })
	}
	return true
}

func (o *Options) refuseRequest(request *fasthttp.RequestCtx, cause error) {
	o.HandleMalformed(request, cause)
	request.SetConnectionClose()
	conn := GetConn(request)
	conn.request = &request.Request
	conn.dropParsedFields()
}

func checkHeader(header *fasthttp.RequestHeader) error {
	// The parsed header hides a Content-Length beside a Transfer-Encoding, and the encoding "identity".
	fieldCount, hasLength, hasEncoding := 0, false, false
	for line := range bytes.Lines(header.RawHeaders()) {
		if name, _, isField := bytes.Cut(line, []byte(":")); isField {
			fieldCount++
			hasLength = hasLength || bytes.EqualFold(name, []byte(fasthttp.HeaderContentLength))
			hasEncoding = hasEncoding || bytes.EqualFold(name, []byte(fasthttp.HeaderTransferEncoding))
		}
	}
	switch {
	case max(fieldCount, len(header.PeekTrailerKeys()), 1+bytes.Count(header.RequestURI(), []byte("&"))) > MaxFieldCount:
		return ErrTooManyFields
	case hasEncoding && (hasLength || header.ContentLength() != chunkedLength):
		return ErrAmbiguousFraming
	}
	return nil
}

// dropParsedFields frees the request's header and URI, apart from what fasthttp needs to frame the response.
func (c *Conn) dropParsedFields() {
	if c.request == nil {
		return
	}
	header := &c.request.Header
	method, protocol := header.Method(), header.Protocol()
	*c.request.URI(), *header = fasthttp.URI{}, fasthttp.RequestHeader{}
	c.request.SetURI(nil) // marks the URI as not parsed
	header.SetMethodBytes(method)
	header.SetProtocolBytes(protocol)
}

// dropIncompleteTrailer is a check for BeginUpload that never fails. It frees the spare capacity of the header's arrays.
func (c *Conn) dropIncompleteTrailer() error {
	var compacted fasthttp.RequestHeader
	c.request.Header.CopyTo(&compacted)
	c.request.Header = fasthttp.RequestHeader{}
	compacted.CopyTo(&c.request.Header)
	return nil
}

// trailerCleanup is a user value, which fasthttp closes at the end of its request.
type trailerCleanup struct{ conn *Conn }

func (t trailerCleanup) Close() error {
	t.conn.dropParsedFields()
	return nil
}
