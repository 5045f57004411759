package httpserver

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// earlyResponse is the state of a response that begins before its handler has a result.
type earlyResponse struct {
	// earlyMutex orders IsClientGone and the writes of ScheduleEarlyResponse.
	earlyMutex sync.Mutex
	// earlyPreamble is the start of the body. It is nil until that has been sent.
	earlyPreamble []byte
}

// ScheduleEarlyResponse keeps proxies and clients from timing out during a long request. It takes over the header that
// the handler has set so far. Unless stop is called within interval, it sends that header and preamble, and a space
// after each further interval. The final response then contributes only its Body, less preamble, which must be one piece.
//
// The handler must call stop, and until then may not write to the connection, except through IsClientGone.
func ScheduleEarlyResponse(request *fasthttp.RequestCtx, interval time.Duration, preamble []byte) (stop func()) {
	c := GetConn(request)
	var header fasthttp.ResponseHeader
	request.Response.Header.CopyTo(&header)
	header.SetContentLength(chunkedLength)
	header.SetConnectionClose()
	encoded := bytes.Join([][]byte{bytes.TrimSuffix(header.Header(), []byte(lineEnd)), c.fields, []byte(lineEnd)}, nil)
	if c.fields = c.fields[:0]; !request.Request.Header.IsHTTP11() { // without chunks, a truncated body would look complete
		return func() {}
	}
	stopped, ticker := make(chan struct{}), time.NewTicker(interval)
	var sending sync.WaitGroup
	sending.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
				c.continueEarlyResponse(encoded, preamble)
			}
		}
	})
	return func() {
		ticker.Stop()
		close(stopped)
		sending.Wait()
	}
}

func appendChunk(destination, data []byte) []byte {
	return fmt.Appendf(destination, "%x\r\n%s\r\n", len(data), data)
}

func (c *Conn) continueEarlyResponse(header, preamble []byte) {
	c.earlyMutex.Lock()
	defer c.earlyMutex.Unlock()
	if c.earlyPreamble != nil {
		c.writeEarlyBytes(appendChunk(nil, []byte(" ")))
		return
	}
	c.writeEarlyBytes(appendChunk(header[c.sentPrefixLength:], preamble))
	c.earlyPreamble, c.sentPrefixLength = preamble, len(responsePrefix)
}

// finishEarlyResponse follows the handler. Write then drops the response that fasthttp writes.
func (c *Conn) finishEarlyResponse() {
	if c.body == nil { // the handler has panicked
		c.abort()
	} else if pieces, err := c.body.ReadPieces(); err != nil {
		c.abort()
	} else {
		c.writeEarlyBytes(appendChunk(appendChunk(nil, bytes.TrimPrefix(pieces[0], c.earlyPreamble)), nil))
		c.bodyLength = 0
	}
}

func (c *Conn) writeEarlyBytes(data []byte) {
	c.downloadAllowance = c.listener.options.Pace.newDownloadAllowance()
	if _, err := c.Conn.Write(data); err != nil {
		c.abort()
	}
}
