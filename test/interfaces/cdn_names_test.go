package interfaces

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

// namedCDN is deploy/cdn-nginx.conf and examples/purge_cdn.py in front of site A.
type namedCDN struct {
	*s3Fixture
	url, purgeURL string
	// delayFill has a function for each path whose next response the origin holds until that returns.
	delayFill sync.Map
}

func startNamedCDN(t *testing.T, f *s3Fixture) *namedCDN {
	findProgram(t, "nginx")
	findProgram(t, "python3")
	gatewayURL, err := url.Parse(f.urls[0])
	require.NoError(t, err)
	cdn, proxy := &namedCDN{s3Fixture: f}, httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		entry, _ := cdn.delayFill.LoadAndDelete(response.Request.URL.Path)
		if delay, exists := entry.(func()); exists {
			delay()
		}
		return nil
	}
	origin := httptest.NewServer(proxy)
	t.Cleanup(origin.Close)
	purgeAddress := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	cdn.purgeURL = "http://" + purgeAddress
	cdn.url = harness.StartBalancer(t, []clusterfile.Process{{Name: f.cluster.Sites[0].Nodes[0].Name, URL: origin.Listener.Addr().String()}}, "nginx", "cdn-nginx.conf",
		"127.0.0.1:8081", purgeAddress, "/var/cache/nginx", t.TempDir(), `s3\.example`, `s3\.test`)
	script := exec.Command("python3", "../../examples/purge_cdn.py", cdn.purgeURL, filepath.Join(t.TempDir(), "cursor"))
	script.Env, script.Stderr = append(os.Environ(), "HAYSTORE_URL="+f.urls[0], "HAYSTORE_TOKEN="+f.cluster.GetDescription().Token, "no_proxy=*"), os.Stderr
	require.NoError(t, script.Start())
	t.Cleanup(func() { _, _ = script.Process.Kill(), script.Wait() })
	return cdn
}

// readBothStyles takes an escaped key.
func (c *namedCDN) readBothStyles(key string) [2]s3Response {
	hosted := c.newRequest("GET", c.url+"/"+key, "")
	hosted.Host = *c.bucket + "." + s3Domain
	return [2]s3Response{c.sendAnonymous("GET", c.url+"/"+*c.bucket+"/"+key, ""), c.sendRequest(hosted)}
}

// waitForResponse requires a hit for status 200, so that only a purge can change the next result.
func (c *namedCDN) waitForResponse(key string, status int, body string) {
	c.t.Helper()
	harness.WaitUntil(c.t, fmt.Sprintf("the CDN answers %d for %s", status, key), func() error {
		for _, response := range c.readBothStyles(key) {
			if cache := response.header.Get("X-Cache"); response.status != status || status == http.StatusOK && (response.body != body || cache != "HIT") {
				return fmt.Errorf("status is %d, X-Cache %q and the body %q", response.status, cache, response.body)
			}
		}
		return nil
	})
}

func checkCDNPurgesKeys(t *testing.T, f *s3Fixture) {
	cdn := startNamedCDN(t, f)
	f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "public-read").requireResult(200, "")
	for _, key := range []string{"a.jpg", "v1/objects/a.jpg", "x%20y%2B%3F%23%25/%C3%A9"} {
		for _, text := range []string{"first", "second"} {
			f.sendSigned("PUT", "/"+key, text).requireResult(200, "")
			cdn.waitForResponse(key, 200, text)
		}
		require.Equal(t, "must-revalidate, max-age=10, s-maxage=86400", f.sendAnonymous("GET", "/"+key, "").header.Get("Cache-Control"))
		require.Equal(t, "must-revalidate, max-age=10", cdn.readBothStyles(key)[0].header.Get("Cache-Control"))
		f.sendSigned("DELETE", "/"+key, "")
		cdn.waitForResponse(key, 404, "")
	}

	for _, key := range []string{"d/k", "d//k", "d/./k", "d/x/../k"} {
		f.sendSigned("PUT", "/"+key, key).requireResult(200, "")
		for _, response := range cdn.readBothStyles(key) {
			response.requireResult(200, key)
		}
	}
	require.Equal(t, 404, f.sendAnonymous("GET", cdn.url+"/debug/pprof/", "").status)
	require.Equal(t, 404, f.sendAnonymous("DELETE", cdn.url+"/"+*f.bucket+"/d/k", "").status)

	f.putText("late", "old")
	isFilling, isPurged, isDone := make(chan struct{}), make(chan struct{}), make(chan struct{})
	cdn.delayFill.Store("/"+*f.bucket+"/late", func() { close(isFilling); <-isPurged })
	go func() {
		defer close(isDone)
		if response, err := http.Get(cdn.url + "/" + *f.bucket + "/late"); err == nil {
			_ = response.Body.Close()
		}
	}()
	<-isFilling
	f.putText("late", "new")
	cdn.waitForResponse("late", 200, "new")
	close(isPurged)
	<-isDone
	cdn.readBothStyles("late")[0].requireResult(200, "new")

	for _, key := range []string{"by-name", "by-id", "object-acl", "bucket-acl"} {
		f.putText(key, key)
	}
	f.putText("empty", "")
	shell := f.getShell()
	for _, change := range []struct {
		key, body string
		status    int
		apply     func()
	}{
		{"by-id", "by-id", 404, func() { shell.RunCommand("admin", "takedown", f.getFirstID("by-id")) }},
		{"object-acl", "object-acl", 403, func() { f.sendSigned("PUT", "/object-acl?acl", "", "X-Amz-Acl", "private") }},
		{"by-name", "by-name", 404, func() { // a cut keeps the row, so only the takedown's own entry reaches the feed
			f.cluster.SetLinkCut([2]bool{true, true})
			f.takeDownUntil("s3://"+*f.bucket+"/by-name", ",pending,deleted in each site")
		}},
		{"empty", "", 404, func() { f.takeDownUntil("s3://"+*f.bucket+"/empty", ",pending,deleted in each site") }},
		{"bucket-acl", "bucket-acl", 403, func() {
			f.cluster.SetLinkCut([2]bool{})
			f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "private").requireResult(200, "")
		}},
	} {
		cdn.waitForResponse(change.key, 200, change.body)
		change.apply()
		cdn.waitForResponse(change.key, change.status, "")
	}
	f.sendSigned("GET", cdn.url+"/"+*f.bucket+"/bucket-acl", "").requireResult(200, "bucket-acl")
	cdn.readBothStyles("bucket-acl")[0].requireResult(403, "AccessDenied")
}
