package httpserver

import (
	"bytes"

	"github.com/valyala/fasthttp"
)

// fasthttp waits for the first byte of a body with a length before it calls the handler, unless the request has
// "Expect: 100-continue". A client that sends only its headers would not be refused until it timed out. So such
// requests are all given that header, and the "100 Continue" that they did not ask for is dropped.

const continueExpectation, continueResponse = "100-continue", "HTTP/1.1 100 Continue\r\n\r\n"

// addedExpectation marks a request whose Expect header is the server's, and has the request's protocol: fasthttp
// honours Expect only in HTTP/1.1. No client can send this field name.
var addedExpectation = []byte(":added-expectation")

func addExpectation(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	isClientWaiting := header.IsHTTP11() && bytes.EqualFold(header.Peek(fasthttp.HeaderExpect), []byte(continueExpectation))
	if header.ContentLength() > 0 && !isClientWaiting {
		header.Set(fasthttp.HeaderExpect, continueExpectation)
		header.SetCanonical(addedExpectation, header.Protocol())
		header.SetProtocol("HTTP/1.1")
	}
	return fasthttp.RequestConfig{}
}

func (o *Options) handleExpectation(request *fasthttp.RequestCtx) (status int) {
	header := &request.Request.Header
	isAdded := len(header.PeekBytes(addedExpectation)) > 0
	if isAdded {
		header.SetProtocolBytes(header.PeekBytes(addedExpectation))
		header.Del(fasthttp.HeaderExpect)
		header.DelBytes(addedExpectation)
	}
	if !o.acceptHeader(request) {
		return request.Response.StatusCode()
	}
	if !o.Admit(request, !isAdded) {
		GetConn(request).dropParsedFields()
		return request.Response.StatusCode()
	}
	conn := GetConn(request)
	conn.mustDropContinue, conn.isAwaitingBody = isAdded, isAdded
	return fasthttp.StatusContinue
}

// maxSkippedBytes is how much of an unread body fasthttp discards to keep the connection. It closes the connection
// for a longer one, but does not say so in a response whose body is a stream.
const maxSkippedBytes = 256 << 10

// CanSkipBody reports whether the connection outlasts a request of whose body the handler reads nothing.
func CanSkipBody(request *fasthttp.RequestCtx) bool {
	length := request.Request.Header.ContentLength()
	return length != chunkedLength && length <= maxSkippedBytes
}

// RefuseBody announces the end of the connection, unless the request's body, of which readBytes were read, is
// complete or can be skipped. After a partial read its position is unknown.
func RefuseBody(request *fasthttp.RequestCtx, readBytes int64) {
	if readBytes != int64(request.Request.Header.ContentLength()) && (readBytes > 0 || !CanSkipBody(request)) {
		request.SetConnectionClose()
	}
}
