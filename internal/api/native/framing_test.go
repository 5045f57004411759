package native

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

const healthRequest = "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"

// A proxy in front may frame such a request differently, so what follows it must not be served.
func TestAmbiguousFramingEndsTheConnection(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, lines := range []string{
		"Content-Length: 5\r\nTransfer-Encoding: chunked",
		"Transfer-Encoding: chunked\r\nContent-Length: 5",
		"Transfer-Encoding: gzip, chunked",
		"Transfer-Encoding: identity\r\nContent-Length: 5",
		"Transfer-Encoding: chunked\r\nTransfer-Encoding: identity",
		"Transfer-Encoding : chunked",
		"Content-Length: +5",
		"Content-Length: 5, 5",
	} {
		client := f.dialGateway().beginUpload(lines).sendText("0\r\n\r\n" + healthRequest)
		require.NoError(t, client.CloseWrite())
		client.readResponse()
		rest, err := io.ReadAll(client.reader)
		require.NoError(t, err)
		require.Empty(t, string(rest), "%q", lines)
	}
}

func TestIgnoredBodyIsNotParsedAsARequest(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, framing := range []string{"Content-Length: %d\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"} {
		client := f.dialGateway().sendText("GET /v1/objects/x HTTP/1.1\r\nHost: test\r\n"+framing+"%s", len(healthRequest), healthRequest, "GET /v1/objects/y HTTP/1.1\r\nHost: test\r\n\r\n")
		client.readResponse().requireError(t, http.StatusNotFound, "not_found")
		client.readResponse().requireError(t, http.StatusNotFound, "not_found")
	}
}

// A client that is not told would send its next request on the closed connection.
func TestSheddingALongBodyAnnouncesTheClose(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: shortenQueueDelay})
	defer f.saturateCPU()()
	for size, isClosed := range map[int]bool{256 << 10: false, 256<<10 + 1: true} {
		client := f.dialGateway().beginUpload(fmt.Sprint("Content-Length: ", size)).sendText("%s", make([]byte, size))
		received, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, received.StatusCode)
		require.Equal(t, isClosed, received.Close, "size %d", size)
		if !isClosed {
			require.Equal(t, http.StatusOK, client.sendText(healthRequest).readResponse().status)
		}
		require.NoError(t, client.Close())
	}
}
