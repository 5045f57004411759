package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// singlePieceBody has only a last piece.
type singlePieceBody struct {
	bytesBody
	isOffered atomic.Bool
}

func (b *singlePieceBody) SpillToSpool(unsentLength int) bool {
	b.isOffered.Store(true)
	return unsentLength == 0
}

func TestHTTPSPauseInTheLastPieceOffersTheMemoryBack(t *testing.T) {
	t.Parallel()
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	transport, body := writeCertificate(t, certificateFile, keyFile), &singlePieceBody{bytesBody: content}
	config, err := NewTLSConfig(certificateFile, keyFile, discardLogger)
	require.NoError(t, err)
	address := startServer(t, func(options *Options) {
		options.TLS, options.Handle = config, func(request *fasthttp.RequestCtx) { SetBody(request, body, int64(len(content))) }
	})
	response, err := (&http.Client{Transport: transport}).Get("https://" + address)
	require.NoError(t, err)
	defer response.Body.Close()
	waittest.WaitUntil(t, "SpillToSpool is called", body.isOffered.Load)
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received))
}

func TestSocketWithUnsentBytesStaysOpenUnderThePace(t *testing.T) {
	t.Parallel()
	const idleTimeout = 10 * time.Millisecond
	for isBehind, minBytesPerSecond := range map[bool]int64{false: 1, true: 1 << 30} {
		conns, body := make(chan *Conn, 1), content[:maxUnsentBytes/2]
		address := startServer(t, func(options *Options) {
			options.IdleTimeout, options.Pace = idleTimeout, Pace{10 * idleTimeout, minBytesPerSecond}
			options.Handle = func(request *fasthttp.RequestCtx) {
				conn := GetConn(request)
				for conn.socket.CountUnacknowledged() == 0 { // fills the client's receive window
					_, _ = conn.socket.TryWritePieces([][]byte{body[:len(body)/2]})
					time.Sleep(300 * time.Millisecond) // longer than a delayed acknowledgement
				}
				SetBody(request, bytesBody(body), int64(len(body)))
				conns <- conn
			}
		})
		client, err := (&net.Dialer{Control: socket.FixReceiveWindow}).Dial("tcp", address)
		require.NoError(t, err)
		defer client.Close()
		_, err = io.WriteString(client, formatRequest("/"))
		require.NoError(t, err)
		conn := <-conns
		isClosed := func() bool { return conn.socket.GetState().Peer == socket.PeerReset }
		if isBehind {
			waittest.WaitUntil(t, "the stalled connection is closed", isClosed)
			continue
		}
		require.Never(t, isClosed, 100*idleTimeout, idleTimeout)
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(received, body))
	}
}

func TestBodyThatArrivedDuringAPauseReachesTheHandlerAndKeepsItsConnection(t *testing.T) {
	t.Parallel()
	headerRead := make(chan struct{}, 1)
	address := startServer(t, func(options *Options) {
		options.Admit = func(request *fasthttp.RequestCtx, _ bool) bool {
			conn := GetConn(request)
			conn.BeginUpload(func() error { return errors.New("the link is down") })
			for headerRead <- struct{}{}; !conn.socket.HasInput() && t.Context().Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			return true
		}
		options.Handle = func(request *fasthttp.RequestCtx) {
			request.SetStatusCode(http.StatusServiceUnavailable)
			PaceRefusal(request, time.Now(), true)
		}
	})
	client, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer client.Close()
	reader := bufio.NewReader(client)
	for range 2 {
		_, err = io.WriteString(client, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 50000\r\n\r\n")
		require.NoError(t, err)
		<-headerRead
		_, err = client.Write(content[:50_000])
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.False(t, response.Close)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
}
