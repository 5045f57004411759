package httpserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/socket"
)

// rawClient writes exact bytes to the server.
type rawClient struct {
	*net.TCPConn
	t      *testing.T
	reader *bufio.Reader
}

func dialServer(t *testing.T, address string) *rawClient {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	return &rawClient{conn.(*net.TCPConn), t, bufio.NewReader(conn)}
}

func formatRequest(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: test\r\n\r\n" }

func (c *rawClient) sendText(text string) *rawClient {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

func (c *rawClient) requireResponse(status int, body string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, status, response.StatusCode)
	require.Equal(c.t, body, string(received))
}

func TestBodyOfOneBytePrecedesThePipelinedResponse(t *testing.T) {
	t.Parallel()
	address := startServer(t, func(options *Options) {
		options.Handle = func(request *fasthttp.RequestCtx) {
			if string(request.Path()) == "/byte" {
				request.SetBodyString("x")
				return
			}
			request.SetStatusCode(http.StatusNotModified)
			GetConn(request).AddField("ETag", []byte(`"1"`))
		}
	})
	client := dialServer(t, address).sendText(formatRequest("/byte") + formatRequest("/"))
	client.requireResponse(http.StatusOK, "x")
	client.requireResponse(http.StatusNotModified, "")
}

type panickingBody struct{ contentBody }

func (*panickingBody) Close() { panic("injected") }

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	t.Parallel()
	address := startServer(t, func(options *Options) {
		options.MaxConnections = 1
		options.Admit = func(*fasthttp.RequestCtx, bool) bool { panic("injected") }
		options.HandleMalformed = func(*fasthttp.RequestCtx, error) { panic("injected") }
		options.Handle = func(request *fasthttp.RequestCtx) {
			switch string(request.Path()) {
			case "/handler":
				panic("injected")
			case "/body":
				SetBody(request, &panickingBody{}, 0)
			}
		}
	})
	for _, text := range []string{formatRequest("/handler"), formatRequest("/body"), "malformed\r\n\r\n", "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\n"} {
		_, err := io.ReadAll(dialServer(t, address).sendText(text))
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	dialServer(t, address).sendText(formatRequest("/")).requireResponse(http.StatusOK, "")
}

func TestHandshakeThatTimesOutWithUnreadInputEnds(t *testing.T) {
	t.Parallel()
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socketListener.Close()
	dialServer(t, socketListener.Addr().String()).sendText("\x16\x03\x01\x01\x00\x01") // the start of a ClientHello
	accepted, err := socketListener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	conn := newConn(accepted, &listener{options: Options{TLS: &tls.Config{}, Scheduler: newScheduler()}})
	require.Eventually(t, conn.socket.HasInput, time.Minute, time.Millisecond)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(-time.Second)))
	result := make(chan error, 1)
	go func() {
		_, err := conn.Read(make([]byte, 1))
		result <- err
	}()
	select {
	case err := <-result:
		require.ErrorIs(t, err, io.EOF)
		require.False(t, conn.socket.HasInput(), "input that arrived before the read is consumed")
	case <-time.After(20 * time.Second):
		require.Fail(t, "Read has not returned")
	}
}

func TestInputAgeExcludesTheWaitForEarlierResponses(t *testing.T) {
	t.Parallel()
	const pause = time.Second
	inputAges := make(chan time.Duration, 1)
	address := startServer(t, func(options *Options) {
		serveContent := options.Handle
		options.Handle = func(request *fasthttp.RequestCtx) {
			if request.ConnRequestNum() == 1 {
				serveContent(request)
				return
			}
			inputAges <- GetConn(request).GetState().InputAge
		}
	})
	client := dialServer(t, address).sendText(formatRequest("/") + formatRequest("/"))
	time.Sleep(pause)
	resumedAt := time.Now()
	client.requireResponse(http.StatusOK, string(content))
	require.LessOrEqual(t, <-inputAges, time.Since(resumedAt))
}

func TestHangupProbeDoesNotWaitForAClientThatReadsNothing(t *testing.T) {
	t.Parallel()
	results := make(chan bool, 1)
	address := startServer(t, func(options *Options) {
		options.Handle = func(request *fasthttp.RequestCtx) {
			conn := GetConn(request)
			for count := 1; count > 0 || conn.GetState().Peer == socket.PeerConnected; {
				time.Sleep(300 * time.Millisecond) // longer than a delayed acknowledgement, which frees buffer space
				count, _ = conn.socket.TryWritePieces([][]byte{content})
			}
			results <- conn.IsClientGone() || conn.sentPrefixLength > 0
		}
	})
	require.NoError(t, dialServer(t, address).sendText(formatRequest("/")).CloseWrite())
	select {
	case isGoneOrProbed := <-results:
		require.False(t, isGoneOrProbed)
	case <-time.After(20 * time.Second):
		require.Fail(t, "IsClientGone has not returned")
	}
}
