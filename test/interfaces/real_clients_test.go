package interfaces

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// findProgram skips the test if name is not on PATH, except in CI, which installs every program.
func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	requireInstalled(t, name, err)
	return path
}

// requireInstalled skips the test after probeError, or fails it in CI.
func requireInstalled(t *testing.T, name string, probeError error) {
	if probeError != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: %v", name, probeError)
	}
	require.NoError(t, probeError, "%s is not installed", name)
}

// runProgram returns the standard output and standard error of a program that must succeed.
func runProgram(t *testing.T, name string, arguments ...string) (output, diagnostics string) {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), findProgram(t, name), arguments...)
	command.Stderr = &errorOutput
	content, err := command.Output()
	require.NoError(t, err, "%s %q: %s", name, arguments, &errorOutput)
	return string(content), errorOutput.String()
}

// startProgram runs a program in its own process group, which is killed when the test ends.
func startProgram(t *testing.T, path string, arguments ...string) {
	var output bytes.Buffer
	command := exec.Command(path, arguments...)
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, 10*time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		if _ = command.Wait(); t.Failed() {
			t.Logf("output of %s:\n%s", path, &output)
		}
	})
}

// application is what an app developer is given: a gateway of each site and a token.
type application struct{ url, remoteURL, token string }

func getApplication(c *harness.Cluster) application {
	return application{c.Sites[0].Nodes[0].URL, c.Sites[1].Nodes[0].URL, c.GetDescription().Token}
}

func (a application) sendRequest(t *testing.T, method, url, mediaType string, body []byte) (status int, header http.Header, content []byte) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	if method != http.MethodGet {
		request.Header = http.Header{"Authorization": {"Bearer " + a.token}, "Content-Type": {mediaType}}
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, content
}

// sendChange repeats a POST or DELETE while it gets 503, as the API asks.
func (a application) sendChange(t *testing.T, method, path, mediaType string, body []byte) (header http.Header) {
	harness.WaitUntil(t, method+" is accepted", func() error {
		status, responseHeader, content := a.sendRequest(t, method, a.url+path, mediaType, body)
		if header = responseHeader; status == http.StatusServiceUnavailable {
			return fmt.Errorf("status 503: %s", content)
		}
		require.Less(t, status, 300, "%s", content)
		return nil
	})
	return header
}

// uploadContent returns the path of the new object.
func (a application) uploadContent(t *testing.T, mediaType string, content []byte) string {
	return a.sendChange(t, http.MethodPost, "/v1/objects", mediaType, content).Get("Location")
}

func writeRandomFile(t *testing.T, size int) (path string, content []byte) {
	path, content = filepath.Join(t.TempDir(), "photo.jpg"), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path, content
}

// encodeVideo returns 20 s of red and then 20 s of blue, noisy enough to be stored in parts, with its index at the end.
func encodeVideo(t *testing.T) []byte {
	path := filepath.Join(t.TempDir(), "clip.mp4")
	runProgram(t, "ffmpeg", "-nostdin", "-filter_complex",
		"color=red:320x240:r=10:d=20[a];color=blue:320x240:r=10:d=20[b];[a][b]concat,noise=alls=30:allf=t",
		"-c:v", "libx264", "-preset", "ultrafast", "-qp", "14", "-g", "10", "-pix_fmt", "yuv420p", path)
	video, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, len(video), 16<<20)
	return video
}

func TestRealClients(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.cors_origins=*"}})
	for name, check := range map[string]func(*testing.T, application){
		"curl": checkCurl, "ffmpeg": checkFFmpeg, "chromium": checkChromium, "nginx": checkNginx, "examples": checkExamples,
	} {
		t.Run(name, func(t *testing.T) { check(t, getApplication(c)) })
	}
	t.Run("unusual HTTP", func(t *testing.T) { checkUnusualHTTP(t, c) })
}

func checkCurl(t *testing.T, a application) {
	path, content := writeRandomFile(t, 2<<20) // above 1 MiB, curl sends Expect: 100-continue
	runCurl := func(arguments ...string) string {
		output, _ := runProgram(t, "curl", append([]string{"-sS", "--noproxy", "*", "-H", "Authorization: Bearer " + a.token}, arguments...)...)
		return output
	}
	for _, options := range [][]string{{"--http1.1"}, {"--http1.0"}, {"--http2"}, {"-H", "Transfer-Encoding: chunked"}} {
		var created struct{ ID, ETag string }
		output := runCurl(append(options, "--fail", "--retry", "9", "-H", "Content-Type: image/jpeg", "--data-binary", "@"+path, a.url+"/v1/objects")...)
		require.NoError(t, json.Unmarshal([]byte(output), &created), output)
		url := a.remoteURL + "/v1/objects/" + created.ID
		require.True(t, string(content) == runCurl("--compressed", url+".jpg?width=100"), "upload with %q", options)
		require.Equal(t, string(content[100:200]), runCurl("-r", "100-199", url))
		require.Contains(t, runCurl("--head", url), "Content-Type: image/jpeg\r\n")
		require.Equal(t, "304", runCurl("-w", "%{http_code}", "-H", "If-None-Match: "+created.ETag, url))

		resumedPath := filepath.Join(t.TempDir(), "resumed.jpg")
		require.NoError(t, os.WriteFile(resumedPath, content[:70_000], 0o600))
		runCurl("--fail", "-C", "-", "-o", resumedPath, url)
		resumed, err := os.ReadFile(resumedPath)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, resumed))

		require.Equal(t, "204", runCurl("-w", "%{http_code}", "--fail", "--retry", "9", "-X", "DELETE", url))
		require.Contains(t, runCurl(url), `"code":"not_found"`)
	}
}

func checkFFmpeg(t *testing.T, a application) {
	video := encodeVideo(t)
	url := a.remoteURL + a.uploadContent(t, "video/mp4", video) + ".mp4"
	pixel, diagnostics := runProgram(t, "ffmpeg", "-nostdin", "-v", "verbose", "-http_proxy", "", "-ss", "38", "-i", url,
		"-frames:v", "1", "-s", "1x1", "-pix_fmt", "rgb24", "-f", "rawvideo", "-")
	require.True(t, len(pixel) == 3 && pixel[0] < 60 && pixel[2] > 190, "expected a blue frame, got %x", pixel)
	match := regexp.MustCompile(`Statistics: (\d+) bytes read`).FindStringSubmatch(diagnostics)
	require.NotNil(t, match, diagnostics)
	readBytes, _ := strconv.Atoi(match[1])
	require.Less(t, readBytes, len(video)/3, "ffmpeg must seek and not download the clip")
}

const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  proxy_cache_path cache keys_zone=objects:1m;
  server {
    listen %s;
    location / {
      proxy_pass %s;
      proxy_cache objects;
      proxy_cache_revalidate on;
      add_header X-Cache $upstream_cache_status;
    }
  }
}`

// checkNginx deletes an object at one site while a cache in front of the other holds it.
func checkNginx(t *testing.T, a application) {
	nginx, prefix := findProgram(t, "nginx"), t.TempDir()
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	configPath := filepath.Join(prefix, "nginx.conf")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, address, a.remoteURL), 0o600))
	startProgram(t, nginx, "-p", prefix, "-e", "stderr", "-c", configPath)
	harness.WaitUntil(t, "nginx listens", func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})

	_, content := writeRandomFile(t, 150_000)
	path := a.uploadContent(t, "image/jpeg", content)
	harness.WaitUntil(t, "nginx serves the object from its cache", func() error {
		status, header, body := a.sendRequest(t, http.MethodGet, "http://"+address+path, "", nil)
		require.True(t, status == http.StatusOK && bytes.Equal(content, body), "status %d, %d bytes", status, len(body))
		if header.Get("X-Cache") != "HIT" {
			return fmt.Errorf("X-Cache is %q", header.Get("X-Cache"))
		}
		return nil
	})

	a.sendChange(t, http.MethodDelete, path, "", nil)
	deleteTime := time.Now()
	harness.WaitUntil(t, "nginx answers 404", func() error {
		age := time.Since(deleteTime)
		status, _, _ := a.sendRequest(t, http.MethodGet, "http://"+address+path, "", nil)
		if status == http.StatusNotFound {
			return nil
		}
		require.Less(t, age, time.Minute, "status %d after the delete", status)
		return fmt.Errorf("status %d", status)
	})
}

func checkExamples(t *testing.T, a application) {
	path, _ := writeRandomFile(t, 150_000)
	for program, script := range map[string]string{"python3": "example.py", "node": "example.mjs"} {
		t.Run(program, func(t *testing.T) {
			output, _ := runProgram(t, "env", "HAYSTORE_URL="+a.url, "HAYSTORE_TOKEN="+a.token,
				findProgram(t, program), filepath.Join("../../examples", script), path)
			require.Regexp(t, `^uploaded \S+\nread 150000 bytes\ndeleted\n$`, output)
		})
	}
}
