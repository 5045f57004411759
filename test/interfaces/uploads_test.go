package interfaces

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// reply is a response with its whole body.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// sendWithHeaders takes headers as alternating names and values, and repeats the request while it gets 503.
func sendWithHeaders(t *testing.T, method, url string, body []byte, headers ...string) (r reply) {
	harness.WaitUntil(t, method+" is answered", func() error {
		request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
		require.NoError(t, err)
		for pair := range slices.Chunk(headers, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		r.status, r.header = response.StatusCode, response.Header
		if r.body, err = io.ReadAll(response.Body); r.status == http.StatusServiceUnavailable {
			return fmt.Errorf("status 503: %s", r.body)
		}
		return err
	})
	return r
}

func (r reply) requireStatus(t *testing.T, status int) http.Header {
	t.Helper()
	require.Equal(t, status, r.status, "body: %.200s", r.body)
	return r.header
}

func waitForObjectCount(c *harness.Cluster, start time.Time, expected int) {
	harness.WaitUntil(c.T, "no other object remains", func() error {
		if count := countObjectsSince(c, start); count != expected {
			return fmt.Errorf("%d objects exist, expected %d", count, expected)
		}
		return nil
	})
}

func countObjectsSince(c *harness.Cluster, start time.Time) int {
	start = start.Truncate(time.Millisecond)                                                                            // the resolution of upload times
	return strings.Count(c.GetShell().RunCommand("admin", "list", "--since", start.Format(time.RFC3339Nano)), "\n") - 1 // without the header
}

func TestIdempotencyKey(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	nodes, content, start := c.Sites[0].Nodes, needletest.GenerateContent(1, 5000), time.Now()
	post := func(node int, key string, body []byte, headers ...string) reply {
		return sendWithHeaders(t, http.MethodPost, nodes[node%3].URL+"/v1/objects", body, append(headers, "Idempotency-Key", key, "Authorization", "Bearer "+c.GetDescription().Token)...)
	}
	locations := make([]string, 12)
	var repeats sync.WaitGroup
	for index := range locations {
		repeats.Go(func() { locations[index] = post(index, "key", content).header.Get("Location") })
	}
	repeats.Wait()
	first := locations[0]
	require.Equal(t, []string{first}, slices.Compact(locations))

	// Adding a multiple of the polynomial keeps the CRC32C.
	colliding := bytes.Clone(content)
	subtle.XORBytes(colliding, colliding, []byte{0xf1, 0x76, 0xec, 0x05, 0x01})
	require.Equal(t, needle.UpdateChecksum(0, content), needle.UpdateChecksum(0, colliding))
	for _, other := range []reply{post(0, "key", content[1:]), post(1, "key", colliding), post(2, "key", content, "Content-Type", "a/b")} {
		other.requireStatus(t, http.StatusUnprocessableEntity)
	}
	post(0, strings.Repeat("k", 256), content).requireStatus(t, http.StatusBadRequest)

	// The Go client loses three responses, although it could fall back to the other site.
	var responseCount atomic.Int32
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL, _ = r.In.URL.Parse(nodes[responseCount.Load()%3].URL + r.In.RequestURI)
		},
		ModifyResponse: func(*http.Response) error {
			if responseCount.Add(1) <= 3 {
				return errors.New("injected loss")
			}
			return nil
		},
		ErrorLog: log.New(io.Discard, "", 0),
	})
	defer proxy.Close()
	store, err := client.New(client.Options{URLs: []string{proxy.URL}, FallbackURLs: harness.ListURLs(c.Sites[1].Nodes), Token: c.GetDescription().Token})
	require.NoError(t, err)
	_, err = store.Put(t.Context(), bytes.NewReader(make([]byte, 17<<20)), "")
	require.NoError(t, err)
	waitForObjectCount(c, start, 2)

	for _, node := range nodes {
		c.RestartProcess(node)
	}
	c.KillProcesses(nodes[0])
	require.Equal(t, first, post(1, `"key"`, content).header.Get("Location"), "after orderly restarts, and with one node dead")
	second := post(1, "second key", content).header.Get("Location")
	c.StartProcesses(nodes[0])
	require.Equal(t, second, post(0, "second key", content).header.Get("Location"), "at a node that missed the first")
	waitForObjectCount(c, start, 3)
	require.Equal(t, content, sendWithHeaders(t, http.MethodGet, nodes[0].URL+first, nil).body)

	getApplication(c).sendChange(t, http.MethodDelete, first, "", nil)
	post(2, "key", content).requireStatus(t, http.StatusGone) // a late retry must not bring a deleted photo back
}

// tusClient speaks tus to one gateway.
type tusClient struct {
	t   *testing.T
	url string
}

func (c tusClient) sendRequest(method, path string, body []byte, headers ...string) reply {
	return sendWithHeaders(c.t, method, c.url+path, body, append([]string{"Tus-Resumable", "1.0.0"}, headers...)...)
}

func (c tusClient) createUpload(path string, length int, headers ...string) reply {
	return c.sendRequest(http.MethodPost, path, nil, append(headers, "Upload-Length", fmt.Sprint(length))...)
}

func (c tusClient) sendBytes(path string, offset int, body []byte, headers ...string) reply {
	return c.sendRequest(http.MethodPatch, path, body, append([]string{"Content-Type", "application/offset+octet-stream", "Upload-Offset", fmt.Sprint(offset)}, headers...)...)
}

func TestSignedAndResumableUploads(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{"gateway.stall_timeout=1s"}})
	secretPath := c.GetFilePath("secrets/site-a/node/url-secrets")
	secret := strings.TrimSpace(string(harness.ReadFileContent(t, secretPath)))
	a, b, shell := tusClient{t, c.Sites[0].Nodes[0].URL}, tusClient{t, c.Sites[1].Nodes[1].URL}, c.GetShell()
	content, start, objectCount := needletest.GenerateContent(1, 20<<20), time.Now(), 0
	sign := func(arguments ...string) string {
		return strings.TrimSpace(shell.RunCommand(append([]string{"sign"}, arguments...)...))
	}
	requireObject := func(id, mediaType string, expected []byte) {
		t.Helper()
		stored := b.sendRequest(http.MethodGet, sign(id, "--secret-file", secretPath), nil)
		require.Equal(t, mediaType, stored.requireStatus(t, http.StatusOK).Get("Content-Type"))
		require.True(t, bytes.Equal(expected, stored.body))
		objectCount++
		waitForObjectCount(c, start, objectCount)
	}

	t.Log("a signed URL takes one object by plain POST")
	path := sign("upload", "--max-size", "1000", "--content-type", "image/png", "--object-ttl", "1h")
	post := func(gateway tusClient, path string, body []byte, headers ...string) reply {
		return sendWithHeaders(t, http.MethodPost, gateway.url+path, body, headers...)
	}
	expired, err := client.SignUploadURL(secret, client.UploadLimits{MaxSize: 1000}, time.Now().Add(-time.Second))
	require.NoError(t, err)
	post(a, expired, content[:1000]).requireStatus(t, http.StatusForbidden)
	post(a, strings.Replace(path, "max_size=1", "max_size=2", 1), content[:1001]).requireStatus(t, http.StatusForbidden)
	post(a, path, content[:1000], "Content-Type", "text/html").requireStatus(t, http.StatusForbidden)
	post(a, path, content[:1001]).requireStatus(t, http.StatusRequestEntityTooLarge)
	location := post(a, path, content[:1000]).requireStatus(t, http.StatusCreated).Get("Location")
	require.Equal(t, location, post(b, path, content[:1000]).header.Get("Location"))
	post(b, path, content[1:1001]).requireStatus(t, http.StatusConflict)
	b.createUpload(path, 5).requireStatus(t, http.StatusConflict)
	require.NotZero(t, client.ID(filepath.Base(location)).GetExpiry())
	requireObject(filepath.Base(location), "image/png", content[:1000])

	t.Log("or by tus, across both sites and the loss of a node")
	path = sign("upload", "--max-size", "20MiB", "--secret-file", secretPath)
	a.createUpload(path, len(content)+1).requireStatus(t, http.StatusRequestEntityTooLarge)
	upload := a.createUpload(path, len(content), "Upload-Metadata", "filetype YS9i,flag").requireStatus(t, http.StatusCreated).Get("Location")
	competing := b.createUpload(path, 3).requireStatus(t, http.StatusCreated).Get("Location")
	a.sendBytes(upload, 0, content[:100]).requireStatus(t, http.StatusNoContent)
	a.sendBytes(upload, 0, content[:100]).requireStatus(t, http.StatusConflict)
	a.sendBytes(upload, 100, content[:1], "Content-Type", "a/b").requireStatus(t, http.StatusUnsupportedMediaType)
	a.sendBytes(upload, 100, content[:1], "Tus-Resumable", "0.2.2").requireStatus(t, http.StatusPreconditionFailed)
	b.sendBytes(upload, 100, content[100:18<<20]).requireStatus(t, http.StatusNoContent)
	c.KillProcesses(c.Sites[0].Nodes[1])
	progress := b.sendRequest(http.MethodHead, upload, nil).requireStatus(t, http.StatusOK)
	require.Equal(t, []string{fmt.Sprint(18 << 20), "filetype YS9i,flag", ""}, []string{progress.Get("Upload-Offset"), progress.Get("Upload-Metadata"), progress.Get("Haystore-Object-Id")})
	id := a.sendBytes(upload, 18<<20, content[18<<20:]).requireStatus(t, http.StatusNoContent).Get("Haystore-Object-Id")
	c.StartProcesses(c.Sites[0].Nodes[1])
	require.Equal(t, id, b.sendRequest(http.MethodHead, upload, nil).header.Get("Haystore-Object-Id"))
	a.sendRequest(http.MethodDelete, upload, nil).requireStatus(t, http.StatusConflict)
	b.sendBytes(competing, 0, content[:4]).requireStatus(t, http.StatusRequestEntityTooLarge)
	b.sendBytes(competing, 0, content[:3]).requireStatus(t, http.StatusConflict)
	requireObject(id, "a/b", content)

	t.Log("a token creates uploads too, and termination deletes the received bytes")
	token := []string{"Authorization", "Bearer " + c.GetDescription().Token}
	a.createUpload("/v1/uploads", 10).requireStatus(t, http.StatusUnauthorized)
	upload = a.createUpload("/v1/uploads", 10, token...).header.Get("Location")
	a.sendBytes(upload, 0, content[:5]).requireStatus(t, http.StatusNoContent)
	b.sendRequest(http.MethodPost, upload, nil, "X-HTTP-Method-Override", "DELETE").requireStatus(t, http.StatusNoContent)
	a.sendBytes(upload, 5, content[:5]).requireStatus(t, http.StatusNotFound)
	requireObject(a.createUpload("/v1/uploads", 0, token...).header.Get("Haystore-Object-Id"), "application/octet-stream", nil)

	t.Log("put resumes without a token")
	file, fileContent := writeRandomFile(t, stalledSize)
	proxy := startStallingProxy(t, a.url, b.url, 3*time.Second)
	printed := harness.Shell{T: t}.RunCommand("put", file, "--resumable", "--url", proxy.url, "--upload-url", sign("upload", "--max-size", "4MB"))
	proxy.requireResumption(t)
	requireObject(strings.TrimSpace(printed), "image/jpeg", fileContent)
}

func TestRepeatedAndResumedUploadsKeepThePromisesWhileNodesFail(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4})
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		c.Client.RunLoad(ctx, history.Load{Sites: c.ListLiveURLs(), Seed: 1, RequestsPerSecond: 200, MaxLiveBytes: 64 << 20, RepeatedPercent: 50, ResumablePercent: 40})
	})
	for _, node := range []clusterfile.Process{c.Sites[0].Nodes[0], c.Sites[1].Nodes[1], c.Sites[0].Nodes[2]} {
		c.WaitUntilUploaded(80)
		c.KillProcesses(node)
		c.WaitUntilUploaded(40)
		c.StartProcesses(node)
	}
	stopLoad()
	load.Wait()
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	require.True(t, slices.ContainsFunc(c.GetEvents(), func(e history.Event) bool { return e.Kind == history.Repeat && e.ID == e.FirstID }))
	require.True(t, slices.ContainsFunc(c.GetEvents(), func(e history.Event) bool { return e.Kind == history.Upload && e.Reply.Status == http.StatusNoContent }))
}

func TestTerminationDuringTheLastPatchLeavesNoObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	gateway, content, start := tusClient{t, c.Sites[0].Nodes[0].URL}, make([]byte, 15<<20), time.Now()
	upload := gateway.createUpload("/v1/uploads", len(content), "Authorization", "Bearer "+c.GetDescription().Token).header.Get("Location")
	source, body := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPatch, gateway.url+upload, source)
	require.NoError(t, err)
	request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/offset+octet-stream"}, "Upload-Offset": {"0"}}
	go func() {
		defer body.Close()
		_, _ = body.Write(content[1:]) // exceeds the socket buffers, so the gateway has opened the upload by now
		gateway.sendRequest(http.MethodDelete, upload, nil)
		_, _ = body.Write(content[:1])
	}()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	require.Zero(t, countObjectsSince(c, start))
}
