package native

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func getLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // empties sync.Pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestConnectionsRetainNoParsedFields(t *testing.T) {
	const connectionCount, maxConnectionBytes = 40, 200 << 10
	const head, lastChunk = "GET /healthz HTTP/1.1\r\nHost: test\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n"
	fields := strings.Repeat("a:\r\n", 7500)
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) {
		config.HeaderTimeout, config.StallTimeout = config.IdleTimeout, config.IdleTimeout
	}})
	for name, text := range map[string]string{
		"query arguments":             "GET /v1/objects/x?" + strings.Repeat("a&", 15_000) + " HTTP/1.1\r\nHost: test\r\n\r\n",
		"fields":                      head + fields + "\r\n",
		"cookies":                     "GET /echo HTTP/1.1\r\nHost: test\r\nCookie: " + strings.Repeat("a;", 15_000) + "\r\n\r\n",
		"incomplete header":           head + fields,
		"incomplete pipelined header": healthRequest + head + fields,
		"trailer":                     head + lastChunk + fields + "\r\n",
		"incomplete skipped trailer":  head + lastChunk + fields,
		"incomplete trailer":          "POST /echo HTTP/1.1\r\nHost: test\r\n" + lastChunk + fields,
	} {
		t.Run(name, func(t *testing.T) {
			initialBytes := getLiveHeapBytes()
			for range connectionCount {
				f.dialGateway().sendText("%s", text)
				f.sendRequest(http.MethodGet, "/healthz", nil) // is accepted after that connection
			}
			waittest.WaitUntil(t, "the memory is released", func() bool { return getLiveHeapBytes()-initialBytes < connectionCount*maxConnectionBytes })
		})
	}
}

func TestFieldsAndQueryArgumentsAreLimited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	sendFields := func(argumentCount, fieldCount int) response {
		return f.dialGateway().sendText("GET /healthz?a%s HTTP/1.1\r\nHost: test\r\n%s\r\n", strings.Repeat("&a", argumentCount-1), strings.Repeat("A: b\r\n", fieldCount-1)).readResponse()
	}
	require.Equal(t, http.StatusOK, sendFields(256, 256).status)
	sendFields(257, 1).requireError(t, http.StatusRequestHeaderFieldsTooLarge, "headers_too_large")
	sendFields(1, 257).requireError(t, http.StatusRequestHeaderFieldsTooLarge, "headers_too_large")
}

func TestBodyWithIdentityEncodingIsNotParsedAsARequest(t *testing.T) {
	t.Parallel()
	client := newFixture(t, fixtureOptions{}).dialGateway().sendText("GET /healthz HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: identity\r\n\r\n" + healthRequest)
	client.readResponse().requireError(t, http.StatusBadRequest, "malformed_request")
	rest, err := io.ReadAll(client.reader)
	require.NoError(t, err)
	require.Empty(t, rest)
}

func TestBodyOfAnyRequestOutlastsTheHeaderTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.HeaderTimeout /= 10 }})
	const body = `{"ids": []}`
	remainders := map[*rawClient]string{}
	for _, path := range []string{"/v1/deletes", "/echo"} {
		for _, sentLength := range []int{0, 3} {
			client := f.dialGateway().sendText("POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", path, writeToken, len(body), body[:sentLength])
			remainders[client] = body[sentLength:]
		}
	}
	time.Sleep(2 * f.Config.HeaderTimeout.Get())
	for client, remainder := range remainders {
		require.Equal(t, http.StatusOK, client.sendText("%s", remainder).readResponse().status)
	}
}
