package interfaces

import (
	"bytes"
	_ "embed"
	"fmt"
	"image"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

//go:embed testdata/application.html
var applicationPage []byte

// checkChromium opens a page on another origin that uses the store as a web app would, and posts what it saw.
func checkChromium(t *testing.T, a application) {
	results := make(chan string, 1)
	var beacons sync.Map
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	// A document requests one beacon when it is rendered and, synchronously, another when its script runs.
	formatDocument := func(template, name string) []byte {
		script := fmt.Sprintf(`<script>r = new XMLHttpRequest(); r.open("GET", "%s/beacon/%s-script", false); r.send()</script>`, server.URL, name)
		return fmt.Appendf(nil, template, server.URL+"/beacon/"+name+"-rendered", script)
	}
	const (
		htmlTemplate = `<!doctype html><img src="%s">%s`
		svgTemplate  = `<svg xmlns="http://www.w3.org/2000/svg"><image href="%s" width="1" height="1"/>%s</svg>`
	)
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(applicationPage) })
	mux.HandleFunc("GET /control", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(formatDocument(htmlTemplate, "control")) })
	mux.HandleFunc("GET /beacon/{name}", func(_ http.ResponseWriter, r *http.Request) { beacons.Store(r.PathValue("name"), true) })
	gatewayURL, err := url.Parse(a.remoteURL)
	require.NoError(t, err)
	mux.Handle("GET /v1/", httputil.NewSingleHostReverseProxy(gatewayURL)) // lets the page inspect the built-in player
	mux.HandleFunc("POST /result", func(_ http.ResponseWriter, r *http.Request) {
		result, _ := io.ReadAll(r.Body)
		results <- string(result)
	})

	var picture bytes.Buffer
	require.NoError(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 64, 48))))
	recordingPath := filepath.Join(t.TempDir(), "recording.webm")
	runProgram(t, "ffmpeg", "-nostdin", "-filter_complex", "color=d=2;sine=d=2", "-c:v", "libvpx", "-c:a", "libopus", recordingPath)
	parameters := url.Values{
		"gateway": {a.url}, "token": {a.token},
		"image":     {a.remoteURL + a.uploadContent(t, "image/png", picture.Bytes()) + ".png"},
		"video":     {a.remoteURL + a.uploadContent(t, "video/mp4", encodeVideo(t))},
		"recording": {a.remoteURL + a.uploadContent(t, "video/webm;codecs=vp8,opus", harness.ReadFileContent(t, recordingPath))},
		"document": {
			a.remoteURL + a.uploadContent(t, "text/html", formatDocument(htmlTemplate, "html")),
			a.remoteURL + a.uploadContent(t, "image/svg+xml", formatDocument(svgTemplate, "svg")),
			a.remoteURL + a.uploadContent(t, "image/jpeg", formatDocument(htmlTemplate, "mislabelled")) + ".html",
			a.remoteURL + a.uploadContent(t, "video/mp4, text/html", formatDocument(htmlTemplate, "list")),
			"/control",
		},
	}
	startChromium(t, server.URL+"/?"+parameters.Encode())
	select {
	case result := <-results:
		require.JSONEq(t, `{
			"imageSize": [64, 48], "videoSeconds": 40, "playerSeconds": [40, 2], "colors": ["blue", "red"],
			"range": "206 bytes 0-4/11 hello", "deleteStatus": 204, "statusAfterDelete": 404
		}`, result)
	case <-time.After(harness.ConvergenceTimeout):
		t.Fatalf("the page posted no result within %s", harness.ConvergenceTimeout)
	}
	var names []string
	for name := range beacons.Range {
		names = append(names, name.(string))
	}
	require.ElementsMatch(t, []string{"control-rendered", "control-script", "html-rendered", "svg-rendered", "list-rendered"}, names)
}

func startChromium(t *testing.T, pageURL string) {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run", "--user-data-dir=" + t.TempDir(),
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	startProgram(t, findProgram(t, "chromium"), append(arguments, pageURL)...)
}
