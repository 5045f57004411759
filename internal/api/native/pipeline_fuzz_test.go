package native

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

var (
	fuzzMethods = []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "CONNECT"}
	fuzzTargets = []string{
		"GET /status", "GET /status", "GET /status", "HEAD /status", "GET /metrics", "GET /", "GET //a/../b", "GET /100%", "OPTIONS *", "POST /echo",
		"GET /v1/admin/status", "GET /v1/admin/objects", "GET /v1/admin/volumes", "GET /v1/admin/volumes/1/objects", "POST /v1/admin/takedowns",
		"POST /v1/admin/erasure-checks", "POST /v1/admin/recoveries", "PUT /v1/admin/sites/a/operations/1", "DELETE /v1/admin/sites/c/nodes/x",
	}
	fuzzQueries = []string{"", "", "", "?ttl=60", "?ttl=-1&ttl=%zz", "?max_size=10", "?expires=99999999999999999999&signature=x", "?" + strings.Repeat("a&", 300)}
	fuzzTokens  = []string{"", "unknown", writeToken, writeToken, adminToken}
	fuzzFields  = []string{
		"Range: bytes=0-0", "Range: bytes=0-0", "Range: bytes=-1", "Range: bytes=0-0,2-3", "Range: bytes=9-1", "If-None-Match: *", "If-None-Match: *", `If-Match: "x"`,
		"If-Range: x", "Origin: https://app.example", "Expect: 100-continue", "Content-Type: text/x-uncommon", "Content-MD5: x", "Trailer: Content-Digest",
		"Idempotency-Key: key", "Tus-Resumable: 1.0.0\r\nUpload-Length: 1\r\nUpload-Offset: 0", "X-HTTP-Method-Override: PATCH", "Cookie: " + strings.Repeat("a=b; ", 1000),
	}
	fuzzBodies = []string{"", "x", "{", `{"ids": [null, "x"]}`, healthRequest, strings.Repeat("x", 70_000)}
	// fuzzDamage is inserted at any offset of a request.
	fuzzDamage = []string{"\x00", " ", "\n", "\r\n\r\n", "%", "\r\nContent-Length: 3\r\n", "\r\nTransfer-Encoding: chunked\r\n", "ffffffffffffffff", strings.Repeat("x", 40_000)}
)

// fuzzInput is consumed one byte per choice, and continues with zeros.
type fuzzInput []byte

func (input *fuzzInput) drawIndex(count int) (index int) {
	if len(*input) > 0 {
		index, *input = int((*input)[0])*count/256, (*input)[1:]
	}
	return index
}

func (input *fuzzInput) drawText(choices []string) string {
	return choices[input.drawIndex(len(choices))]
}

type fuzzRequest struct {
	method, text string
	isDamaged    bool
}

func (input *fuzzInput) drawRequest(targets []string, requestID int) fuzzRequest {
	method, path, _ := strings.Cut(input.drawText(targets), " ")
	if input.drawIndex(8) == 1 {
		method = input.drawText(fuzzMethods)
	}
	text := fmt.Sprintf("%s %s%s HTTP/1.1\r\nHost: test\r\nX-Request-Id: %d\r\nAuthorization: Bearer %s\r\n", method, path, input.drawText(fuzzQueries), requestID, input.drawText(fuzzTokens))
	for range input.drawIndex(4) {
		if field := input.drawText(fuzzFields); !strings.Contains(text, field) {
			text += field + "\r\n"
		}
	}
	switch body := input.drawText(fuzzBodies); input.drawIndex(6) {
	case 1:
		text += fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
	case 2:
		text += fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s \r\n0\r\nA: b\r\n\r\n", len(body)+1, body)
	default:
		text += "\r\n"
	}
	if input.drawIndex(16) == 1 {
		offset := input.drawIndex(len(text))
		return fuzzRequest{method, text[:offset] + input.drawText(fuzzDamage) + text[offset:], true}
	}
	return fuzzRequest{method, text, false}
}

// checkPipeline requires one response to each request, in order, up to a damaged request or an announced close.
func checkPipeline(t *testing.T, conn net.Conn, requests []fuzzRequest, halfClosesEarly bool) {
	closeWrite := conn.(interface{ CloseWrite() error }).CloseWrite
	var sending sync.WaitGroup
	defer sending.Wait()
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	sending.Go(func() {
		var pipeline []byte
		for _, request := range requests {
			pipeline = append(pipeline, request.text...)
		}
		_, _ = conn.Write(pipeline) // the server may close the connection first
		if halfClosesEarly {
			_ = closeWrite()
		}
	})
	reader := bufio.NewReader(conn)
	for index := 0; index < len(requests) && !requests[index].isDamaged; {
		description := fmt.Sprintf("request %d: %.400q", index, requests[index].text)
		received, err := http.ReadResponse(reader, &http.Request{Method: requests[index].method})
		require.NoError(t, err, description)
		_, err = io.Copy(io.Discard, received.Body)
		require.NoError(t, err, description)
		require.NoError(t, received.Body.Close())
		if received.StatusCode == http.StatusContinue {
			continue
		}
		if isUnparsable := received.StatusCode == http.StatusBadRequest && received.Close; !isUnparsable {
			require.Equal(t, fmt.Sprint(index), received.Header.Get("X-Request-Id"), description)
		}
		require.Contains(t, frontend.CountedStatuses[:len(frontend.CountedStatuses)-1], received.StatusCode, description)
		if index++; received.Close {
			break
		}
	}
	go func() {
		sending.Wait()
		_ = closeWrite()
	}()
	_, err := io.Copy(io.Discard, reader)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the server keeps the connection after the end of its input")
}

func countRequestPanics(t *testing.T) float64 {
	var metric dto.Metric
	require.NoError(t, panics.Counter.WithLabelValues("request").Write(&metric))
	return metric.GetCounter().GetValue()
}

func (f *fixture) serveListener(listener net.Listener, options httpserver.Options) {
	served := make(chan error)
	go func() { served <- httpserver.Serve(f.t.Context(), listener, options) }()
	f.t.Cleanup(func() { require.NoError(f.t, <-served) })
}

// startHTTPS serves the gateway on a second listener.
func (f *fixture) startHTTPS() (dial func() (net.Conn, error)) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, options := listenOnLoopback(f.t), f.HTTP
	options.TLS = certified.TLS
	f.serveListener(listener, options)
	return func() (net.Conn, error) {
		return tls.Dial("tcp", listener.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig)
	}
}

func refuseCalls[Request, Response any](server *rpc.Server, method protocol.Method[Request, Response]) {
	rpc.Handle(server, method, func(context.Context, Request) (response Response, _ error) {
		return response, errcode.Errorf(errcode.Invalid, "injected")
	})
}

// startRefusingDirectories gives final errors to the admin API, which would retry an unknown method until its timeout.
func startRefusingDirectories(t testing.TB) (directories [2]*rpc.DirectoryClient) {
	network := rpctest.NewCluster(t)
	client := network.NewClient(cluster.SiteA, cluster.NodeRole)
	for site := range cluster.Site(2) {
		endpoint, _ := network.StartServer(site, cluster.DirectoryRole, func(server *rpc.Server) {
			refuseCalls(server, protocol.GetKeys)
			refuseCalls(server, protocol.GetMemberStatus)
			refuseCalls(server, protocol.GetSiteStatus)
			refuseCalls(server, protocol.ListVolumes)
			refuseCalls(server, protocol.LookupNeedle)
			refuseCalls(server, protocol.StartOperation)
		})
		directories[site] = rpc.NewDirectoryClient(client, site, []string{endpoint.Address})
	}
	return directories
}

func FuzzPipelinedRequests(fuzz *testing.F) {
	const seedCount, maxRequestCount = 600, 10
	for seed := range uint64(seedCount) {
		fuzz.Add(needletest.GenerateContent(seed, 120), seed%2 == 0, seed%15 == 0)
	}
	f := newFixture(fuzz, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.CORSOrigins, config.WithdrawDelay = []string{"*"}, 0 }})
	directories := startRefusingDirectories(fuzz)
	admin.RegisterHandlers(f.fallbackMux, admin.Options{
		Directory: directories[0], PeerDirectory: directories[1], CheckLink: f.CheckLink, Trash: namedobjects.Trash{Service: f.Trash}, Tokens: f.Tokens, Logger: f.Logger,
	})
	dialHTTPS, targets := f.startHTTPS(), fuzzTargets
	deletable, readable := f.uploadObject(2).id.String(), []string{f.uploadObject(1).id.String(), f.uploadObject(200_000).id.String()}
	for _, served := range endpoints {
		targets = append(targets, served.method+" "+strings.Replace(served.path, "{id}", deletable, 1))
	}
	for _, id := range readable {
		for _, method := range []string{"GET", "GET", "GET", "HEAD"} {
			targets = append(targets, method+" "+objectsPath+"/"+id)
		}
	}
	fuzz.Fuzz(func(t *testing.T, data []byte, usesTLS, halfClosesEarly bool) {
		t.Parallel() // some seeds wait for a timeout of the server
		var requests []fuzzRequest
		for input := fuzzInput(data); len(input) > 0 && len(requests) < maxRequestCount; {
			requests = append(requests, input.drawRequest(targets, len(requests)))
		}
		dial, panicCount := dialHTTPS, countRequestPanics(t)
		if !usesTLS {
			dial = func() (net.Conn, error) { return net.Dial("tcp", strings.TrimPrefix(f.url, "http://")) }
		}
		conn, err := dial()
		require.NoError(t, err)
		checkPipeline(t, conn, requests, halfClosesEarly)
		require.Equal(t, panicCount, countRequestPanics(t))
	})
}
