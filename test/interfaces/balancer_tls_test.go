package interfaces

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// tlsSites has one gateway under all names, and a client that needs HTTP/2.
type tlsSites struct {
	t      *testing.T
	url    string
	client *http.Client
}

func startTLSSites(t *testing.T, program string, serve http.HandlerFunc, replacements ...string) tlsSites {
	server := harness.StartTLSGateway(httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/readyz") {
			serve(response, request)
		} else if program == "haproxy" {
			assert.Nil(t, request.TLS, "a health check has cost a handshake")
		}
	})))
	t.Cleanup(server.Close)
	var gateways []clusterfile.Process
	for index := range 6 {
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprintf("%s-node-%d", cluster.Site(index/3), index%3), URL: server.URL})
	}
	// A pause of the test must not look like a dark gateway.
	replacements = append(replacements, " 100ms", " 30s", " 300ms", " 30s", " 500ms", " 30s", " 3s", " 30s", "check 1s", "check 30s", "connect 1s", "connect 30s", "inter 500ms", "inter 30s")
	return newTLSSites(t, harness.StartTLSBalancer(t, gateways, program, replacements...))
}

func newTLSSites(t *testing.T, url string) tlsSites {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(harness.EncodeLoopbackCertificate())
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, Protocols: &http.Protocols{}}
	transport.Protocols.SetHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return tlsSites{t, url, &http.Client{Transport: transport}}
}

func (s tlsSites) sendRequest(ctx context.Context, method, path string, body io.Reader) (status int, content string, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, body)
	require.NoError(s.t, err)
	response, err := s.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	assert.Equal(s.t, 2, response.ProtoMajor)
	received, err := io.ReadAll(response.Body)
	return response.StatusCode, string(received), err
}

// visitWrites covers each of nginx's classes of lengths, with and without Content-Length.
func visitWrites(visit func(method string, length int, body io.Reader)) {
	visit(http.MethodDelete, 0, nil)
	for _, method := range []string{http.MethodPut, http.MethodPost} {
		for _, length := range []int{0, 7, 99_999, 100_000, 1_000_000, 5 << 20} {
			visit(method, length, bytes.NewReader(make([]byte, length)))
			visit(method, length, io.MultiReader(bytes.NewReader(make([]byte, length))))
		}
	}
}

func TestBalancersServeHTTP2ThroughTLS(t *testing.T) {
	for program := range harness.BalancerFiles {
		runCase := func(name string, check func(*testing.T)) {
			t.Run(program+"/"+name, func(t *testing.T) {
				findProgram(t, program)
				check(t)
			})
		}
		runCase("whole requests", func(t *testing.T) {
			s := startTLSSites(t, program, func(response http.ResponseWriter, request *http.Request) {
				length, _ := io.Copy(io.Discard, request.Body)
				fmt.Fprint(response, request.Method, " https://", request.Host, request.RequestURI, " ", length)
			})
			check := func(method, path string, length int, body io.Reader) {
				_, content, err := s.sendRequest(t.Context(), method, path, body)
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint(method, " ", s.url, path, " ", length), content)
			}
			check(http.MethodGet, imagePath, 0, nil)
			visitWrites(func(method string, length int, body io.Reader) { check(method, "/photos/a//b", length, body) })
		})
		runCase("uploads beyond the limit of large buffers", func(t *testing.T) {
			const uploadCount = 6
			var arrivals, uploads sync.WaitGroup
			arrivals.Add(uploadCount)
			s := startTLSSites(t, program, func(response http.ResponseWriter, request *http.Request) {
				length, _ := io.Copy(io.Discard, request.Body)
				arrivals.Done()
				arrivals.Wait()
				fmt.Fprint(response, length)
			}, "buffers 512", "buffers 1")
			for index := range uploadCount {
				uploads.Go(func() {
					_, content, err := s.sendRequest(t.Context(), http.MethodPost, []string{"/v1/objects", "/v1/uploads/1"}[index%2], bytes.NewReader(make([]byte, 500_000)))
					assert.NoError(t, err)
					assert.Equal(t, "500000", content)
				})
			}
			uploads.Wait()
		})
		runCase("no repeated write", func(t *testing.T) {
			var requestCount atomic.Int32
			s := startTLSSites(t, program, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				requestCount.Add(1)
				panic(http.ErrAbortHandler)
			}, "max_fails=3", "max_fails=0")
			visitWrites(func(method string, length int, body io.Reader) {
				status, _, err := s.sendRequest(t.Context(), method, "/photos/key", body)
				require.NoError(t, err)
				require.Equal(t, []int{http.StatusServiceUnavailable, 1}, []int{status, int(requestCount.Swap(0))}, "%s of %d bytes", method, length)
			})
		})
		runCase("cancelled upload", func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var isEnded atomic.Bool
			s := startTLSSites(t, program, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				cancel()
				<-request.Context().Done()
				isEnded.Store(true)
			}, "_timeout 30s", "_timeout 1h", "server 2m", "server 1h")
			_, _, err := s.sendRequest(ctx, http.MethodPost, "/v1/objects", strings.NewReader("photo"))
			require.ErrorIs(t, err, context.Canceled)
			harness.WaitUntil(t, "the gateway's connection ends", func() error {
				if !isEnded.Load() {
					return io.ErrNoProgress
				}
				return nil
			})
		})
		runCase("certificate of another name", func(t *testing.T) {
			s := startTLSSites(t, program, func(http.ResponseWriter, *http.Request) { t.Error("an unverified gateway has got a request") }, "gateway.example", "other.test")
			for _, method := range []string{http.MethodGet, http.MethodDelete} {
				status, _, err := s.sendRequest(t.Context(), method, imagePath, nil)
				require.NoError(t, err)
				require.Equal(t, http.StatusServiceUnavailable, status)
			}
		})
	}
}

func TestHAProxyKeepsTheRetryBudgetWhileAnAnsweringSiteDelaysHandshakes(t *testing.T) {
	findProgram(t, "haproxy")
	var delaysHandshakes atomic.Bool
	var gateways []clusterfile.Process
	for index := range 6 {
		site := cluster.Site(index / 3)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, site) }))
		server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if site == cluster.SiteA && delaysHandshakes.Load() {
				<-t.Context().Done()
			}
			return nil, nil // selects the original configuration
		}}
		t.Cleanup(harness.StartTLSGateway(server).Close)
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprintf("%s-node-%d", site, index%3), URL: server.URL})
	}
	// The budget is 0, one response counts for the whole test, and no health check meets a pause of it.
	url := harness.StartTLSBalancer(t, gateways, "haproxy", "div(5),add(100)", "mul(0)", "rate(100ms)", "rate(1h)", "inter 500ms", "inter 1h")
	s := newTLSSites(t, url)
	waitForSite := func(expected cluster.Site) {
		harness.WaitUntil(t, "site "+expected.String()+" serves the read", func() error {
			status, content, err := s.sendRequest(t.Context(), http.MethodGet, "/photos/key", nil)
			if err == nil && content != expected.String() {
				return fmt.Errorf("status %d, content %q", status, content)
			}
			return err
		})
	}
	delaysHandshakes.Store(true)
	waitForSite(cluster.SiteB)
	delaysHandshakes.Store(false)
	waitForSite(cluster.SiteA)
	delaysHandshakes.Store(true)
	status, _, err := s.sendRequest(t.Context(), http.MethodGet, "/photos/key", nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, status)
}
