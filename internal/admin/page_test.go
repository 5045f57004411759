package admin

import (
	"context"
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var screenshotFlag = flag.String("screenshot", "", "save a picture of the status page with 1,000 nodes at this absolute path")

// loadPage returns the document once its script has run in Chromium, and what the browser logged.
func loadPage(t *testing.T, url string, extraArguments ...string) (document, log string) {
	var browser string
	for _, name := range []string{"google-chrome", "chromium-browser", "chromium"} {
		if path, err := exec.LookPath(name); err == nil {
			browser = path
		}
	}
	if browser == "" {
		require.NotEqual(t, "true", os.Getenv("CI"), "Chromium is not on PATH")
		t.Skip("Chromium is not on PATH")
	}
	// The browser's child processes may write to the profile after it has exited, which would fail t.TempDir's cleanup.
	profile, err := os.MkdirTemp("", "haystore-chromium-") //nolint:usetesting // see above
	require.NoError(t, err)
	defer os.RemoveAll(profile)
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run", "--user-data-dir=" + profile, "--enable-logging=stderr",
		"--disable-background-networking", "--disable-component-update", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--window-size=1280,1000", "--virtual-time-budget=1500", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var output, messages strings.Builder
	command := exec.CommandContext(ctx, browser, append(append(arguments, extraArguments...), url)...)
	command.Stdout, command.Stderr, command.WaitDelay = &output, &messages, 10*time.Second
	require.NoError(t, command.Run(), messages.String())
	return output.String(), messages.String()
}

func TestPageDrawsThousandNodes(t *testing.T) {
	var arguments []string
	if *screenshotFlag != "" {
		arguments = []string{"--screenshot=" + *screenshotFlag}
	}
	document, log := loadPage(t, startNode(t, serveLargeSite)+"/status#token="+adminToken, arguments...)
	require.NotContains(t, log, ":CONSOLE", "no script error and no violation of the policy")
	for class, expectedCount := range map[string]int{"node healthy": 957, "node down": 40, "node suspect": 1, "node draining": 2, "member leader": 2} {
		require.Equal(t, expectedCount, strings.Count(document, `class="`+class+`"`), class)
	}
	for _, expected := range []string{"<strong>degraded</strong>", "30,999 repair", "round trip 21 ms", "p99 12 ms", "<td>no heartbeat</td>", "<td>&lt;img id=injected"} {
		require.True(t, strings.Contains(document, expected), "page lacks %q", expected)
	}
	require.False(t, strings.Contains(document, `<img id="injected"`), "text became an element")
}

func TestPageShowsNothingWithoutAdminToken(t *testing.T) {
	url := startNode(t, serveLargeSite) + "/status"
	for fragment, expectedMessage := range map[string]string{"": "", "#token=" + writeToken: "This is not an admin token."} {
		document, _ := loadPage(t, url+fragment)
		require.Contains(t, document, `<form id="login" class="card">`)
		require.Contains(t, document, `role="alert">`+expectedMessage+"</p>")
		require.Contains(t, document, `<main id="status"></main>`)
	}
}

func TestPageFilesAreLocalAndUnderPolicy(t *testing.T) {
	url := startNode(t, serveLargeSite)
	fetchFile := func(path string) string {
		response, err := http.Get(url + "/" + path)
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NotEmpty(t, content, path)
		require.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'", path)
		require.NotContains(t, response.Header.Get("Content-Security-Policy"), "unsafe", path)
		return string(content)
	}
	for _, match := range regexp.MustCompile(`(?:src|href)="([^"]*)"`).FindAllStringSubmatch(fetchFile("status"), -1) {
		fetchFile(match[1])
	}
}
