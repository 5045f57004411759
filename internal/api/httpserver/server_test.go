package httpserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/testing/waittest"
)

var discardLogger = slog.New(slog.DiscardHandler)

// content exceeds the socket's buffers, and has more pieces than one writev takes.
var content = needletest.GenerateContent(1, 12<<20)

// contentBody takes its bytes back the first three times that they are offered, and then overwrites the ones that it had lent.
type contentBody struct {
	unsent     []byte
	offerCount int
	isLent     bool
}

func (b *contentBody) ReadPieces() ([][]byte, error) {
	b.isLent = true
	return slices.Collect(slices.Chunk(b.unsent, 5000)), nil
}

func (b *contentBody) SpillToSpool(unsentLength int) bool {
	if b.offerCount++; b.offerCount > 3 || !b.isLent {
		return false
	}
	b.isLent = false
	defer clear(b.unsent)
	b.unsent = bytes.Clone(b.unsent[len(b.unsent)-unsentLength:])
	return true
}

func (*contentBody) Close() {}

// startServer serves content, and returns its address.
func startServer(t *testing.T, configure func(*Options)) string {
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveListener(t, socketListener, configure)
}

func newScheduler() *admission.Scheduler {
	return admission.New(admission.Options{WaitUntilIdle: func() {}})
}

func serveListener(t *testing.T, socketListener net.Listener, configure func(*Options)) string {
	options := Options{
		Handle: func(request *fasthttp.RequestCtx) {
			SetBody(request, &contentBody{unsent: bytes.Clone(content)}, int64(len(content)))
		},
		HandleMalformed: func(*fasthttp.RequestCtx, error) {},
		CheckLink:       func() error { return nil },
		IsHealthCheck:   func([]byte) bool { return false },
		MaxConnections:  10, HeaderTimeout: time.Minute, IdleTimeout: time.Minute,
		Pace: Pace{StallTimeout: time.Minute, MinBytesPerSecond: 1}, Logger: discardLogger, Scheduler: newScheduler(),
	}
	configure(&options)
	served := make(chan error)
	go func() { served <- Serve(t.Context(), socketListener, options) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return socketListener.Addr().String()
}

func fetchContent(ctx context.Context, transport *http.Transport, url string) (isIntact bool, err error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return bytes.Equal(content, body), err
}

// writeCertificate replaces the files with a new certificate, and returns a transport that trusts only that one.
func writeCertificate(t *testing.T, certificateFile, keyFile string) *http.Transport {
	return writeCertificateForPeriod(t, certificateFile, keyFile, time.Time{}, time.Now().Add(time.Hour))
}

func writeCertificateForPeriod(t *testing.T, certificateFile, keyFile string, notBefore, notAfter time.Time) *http.Transport {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: notBefore, NotAfter: notAfter, IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(certificateFile, encoded, 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(encoded)
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
}

func TestHTTPSFollowsTheCertificateFiles(t *testing.T) {
	t.Parallel()
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	_, err := NewTLSConfig(certificateFile, keyFile, discardLogger)
	require.ErrorContains(t, err, certificateFile)

	transport := writeCertificate(t, certificateFile, keyFile)
	config, err := NewTLSConfig(certificateFile, keyFile, discardLogger)
	require.NoError(t, err)
	url := "https://" + startServer(t, func(options *Options) { options.TLS = config })
	require.NoError(t, os.WriteFile(keyFile, []byte("half written"), 0o600))
	for range 3 {
		isIntact, err := fetchContent(t.Context(), transport, url)
		require.NoError(t, err)
		require.True(t, isIntact)
		time.Sleep(reloadInterval)
	}

	transport = writeCertificate(t, certificateFile, keyFile)
	waittest.WaitUntil(t, "the new certificate is served", func() bool {
		isIntact, _ := fetchContent(t.Context(), transport, url)
		return isIntact
	})
}

func TestHTTPSListenerAnswersOnlyOneHealthCheckWithoutTLS(t *testing.T) {
	t.Parallel()
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeCertificate(t, certificateFile, keyFile)
	config, err := NewTLSConfig(certificateFile, keyFile, discardLogger)
	require.NoError(t, err)
	address := startServer(t, func(options *Options) {
		options.TLS, options.IsHealthCheck = config, func(path []byte) bool { return string(path) == "/healthz" }
		options.Handle = func(request *fasthttp.RequestCtx) { request.SetBodyString("served " + string(request.Path())) }
	})
	sendRequests := func(paths ...string) string {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		var requests []byte
		for _, path := range paths {
			requests = fmt.Appendf(requests, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
		}
		_, err = conn.Write(requests)
		require.NoError(t, err)
		responses, _ := io.ReadAll(conn) // a reset may end it
		return string(responses)
	}
	require.Regexp(t, `served /healthz$`, sendRequests("/healthz", "/object"))
	for _, path := range []string{"/object", "/healthz/../object", "/healthz?uploads"} {
		require.Empty(t, sendRequests(path, "/healthz"))
	}
}

func TestConnectionBeyondTheLimitWaitsForAnIdleOneToTimeOut(t *testing.T) {
	t.Parallel()
	url := "http://" + startServer(t, func(options *Options) { options.MaxConnections, options.IdleTimeout = 1, 300*time.Millisecond })
	start := time.Now()
	for range 2 {
		isIntact, err := fetchContent(t.Context(), &http.Transport{}, url)
		require.NoError(t, err)
		require.True(t, isIntact)
	}
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
}

// The socket's deadline stays at the header timeout until it fires, which must not end an idle connection.
func TestIdleConnectionOutlivesTheHeaderTimeout(t *testing.T) {
	t.Parallel()
	address := startServer(t, func(options *Options) {
		options.HeaderTimeout = time.Second
		options.Handle = func(request *fasthttp.RequestCtx) { request.SetStatusCode(http.StatusNoContent) }
	})
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	for range 2 {
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
		require.NoError(t, err)
		received := make([]byte, 1000)
		_, err = conn.Read(received)
		require.NoError(t, err)
		require.Contains(t, string(received), "HTTP/1.1 204")
		time.Sleep(1200 * time.Millisecond)
	}
}

func TestAllowance(t *testing.T) {
	pace := Pace{StallTimeout: 10 * time.Second, MinBytesPerSecond: 1000}
	countSeconds := func(remaining allowance, initialBytes, bytesPerSecond int) (seconds int) {
		remaining.recordTransfer(initialBytes, 0)
		for seconds = 1; seconds < 10_000 && remaining.recordTransfer(bytesPerSecond, time.Second); {
			seconds++
		}
		return seconds
	}
	require.Equal(t, 10_000, countSeconds(pace.newUploadAllowance(), 0, 1000))
	require.Equal(t, 20, countSeconds(pace.newUploadAllowance(), 0, 500))
	require.Equal(t, 10, countSeconds(pace.newUploadAllowance(), 1<<30, 0), "a fast start earns an upload no longer stall")
	require.Equal(t, 110, countSeconds(pace.newDownloadAllowance(), 100_000, 0))
	require.Equal(t, 3600, countSeconds(pace.newDownloadAllowance(), 1<<30, 0))
}

// The client needs longer than StallTimeout to drain a third of the socket's buffer, but is above the minimum rate.
func TestSlowDownloadGoesOnAndStalledOneEnds(t *testing.T) {
	t.Parallel()
	const stallTimeout = 3 * time.Second
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	transport := writeCertificate(t, certificateFile, keyFile)
	config, err := NewTLSConfig(certificateFile, keyFile, discardLogger)
	require.NoError(t, err)
	for scheme, config := range map[string]*tls.Config{"http": nil, "https": config} {
		for _, bytesPerSecond := range []int64{200_000, 0} {
			t.Run(fmt.Sprint(scheme, " at ", bytesPerSecond), func(t *testing.T) {
				t.Parallel()
				address := startServer(t, func(options *Options) { options.TLS, options.Pace = config, Pace{stallTimeout, 100_000} })
				response, err := (&http.Client{Transport: transport}).Get(scheme + "://" + address)
				require.NoError(t, err)
				defer response.Body.Close()
				var body bytes.Buffer
				for start := time.Now(); time.Since(start) < 3*stallTimeout; time.Sleep(100 * time.Millisecond) {
					_, err = io.CopyN(&body, response.Body, bytesPerSecond/10)
					require.NoError(t, err)
				}
				_, err = body.ReadFrom(response.Body)
				require.Equal(t, bytesPerSecond == 0, err != nil, "error: %v", err)
				require.Equal(t, err == nil, bytes.Equal(content, body.Bytes()))
			})
		}
	}
}
