package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var screenshotFlag = flag.String("screenshots", "", "save pictures of the status page with 1,000 nodes in this directory")

// tab is a page in Chromium. A script error or a violation of the content security policy fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) tab {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), err)
		t.Skip(err)
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	page := tab{t, ctx}
	page.runActions(chromedp.EmulateViewport(1280, 1000))
	var listener sync.WaitGroup
	t.Cleanup(listener.Wait)
	messages := chromedp.Console(ctx)
	listener.Go(func() {
		for message, err := range messages {
			if err == nil && !strings.Contains(message.Text, "Failed to load resource") && !strings.HasPrefix(message.Text, "[DOM]") {
				t.Errorf("the browser logged %q", message.Text)
			}
		}
	})
	page.runActions(chromedp.Navigate(url))
	return page
}

func (p tab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p tab) evaluateScript(expression string) string {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String(("+expression+"))"))
	require.NoError(p.t, err)
	return result
}

func (p tab) waitForText(pattern string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(attempt *assert.CollectT) {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		assert.Regexp(attempt, pattern, text)
	}, time.Minute, 50*time.Millisecond)
}

func (p tab) saveScreenshot(name string) {
	if *screenshotFlag != "" {
		picture, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotFlag, name+".png"), picture, 0o600))
	}
}

// startEditingProxy forwards to a node with two large sites, and applies the stored function to each status.
func startEditingProxy(t *testing.T) (*httptest.Server, *atomic.Pointer[func(*Status)]) {
	target, err := url.Parse(startNodeOnLoopback(t))
	require.NoError(t, err)
	var editStatus atomic.Pointer[func(*Status)]
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		edit := editStatus.Load()
		if edit == nil || response.Request.URL.Path != apiPath+"/status" {
			return nil
		}
		var status Status
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close()); err != nil {
			return err
		}
		(*edit)(&status)
		status.Summary = summarizeStatus(status)
		body, err := json.Marshal(status)
		response.Body = io.NopCloser(bytes.NewReader(body))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server, &editStatus
}

func TestPageDrawsThousandNodes(t *testing.T) {
	page := openTab(t, startNodeOnLoopback(t)+"/status/#token="+adminToken)
	for _, pattern := range []string{
		"Degraded", "30,999 repair", "round trip 21 ms", "p99 12 ms", "no heartbeat", "<img id=injected", "directory leader",
		`drain b-node-7\s+running\s.*67 of 80 shards`, `convert --all\s+failed\s.*4 of 5 volumes\s+no machine has room`,
		`rack r5\s+down\s.*repair starts at \d.*, in 9 min\s+all 40 nodes`,
	} {
		page.waitForText("(?i)" + pattern)
	}
	for selector, expectedCount := range map[string]string{
		".nodes .healthy": "957", ".nodes .down": "40", ".nodes .suspect": "1", ".nodes .draining": "2", ".members .leader": "2", "#injected": "0",
	} {
		require.Equal(t, expectedCount, page.evaluateScript(fmt.Sprintf("document.querySelectorAll(%q).length", selector)), selector)
	}
	page.saveScreenshot("wide")
	page.runActions(chromedp.EmulateViewport(390, 2400))
	page.saveScreenshot("narrow")
	require.Empty(t, page.evaluateScript(`[...document.querySelectorAll("body *")].filter((e) => e.getBoundingClientRect().right > 390).map((e) => e.tagName)`))
}

func TestPageSignsInAndOutByKeyboard(t *testing.T) {
	url := startNodeOnLoopback(t) + "/status"
	page := openTab(t, url)
	page.waitForText(`^haystore\s+Admin token\s+Show status\s*$`)
	for fragment, expectedMessage := range map[string]string{"#token=%E0%A4%A": "printable ASCII", "#token=" + writeToken: "not an admin token"} {
		page.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url+fragment))
		page.waitForText(expectedMessage)
		require.Empty(t, page.evaluateScript(`document.querySelector("main").innerHTML`))
	}
	page.runActions(chromedp.KeyEvent(" Bearer " + adminToken + kb.Enter))
	page.waitForText("Site a")
	page.runActions(chromedp.KeyEvent(kb.Tab + kb.ArrowRight + kb.ArrowRight))
	page.waitForText("a-node-2 in rack r0: healthy")
	page.evaluateScript(`document.getElementById("sign-out").focus()`)
	page.runActions(chromedp.KeyEvent(kb.Enter))
	page.waitForText(`^haystore\s+Admin token\s+Show status\s*$`)
	require.Equal(t, "0", page.evaluateScript("sessionStorage.length"))
}

func TestPageKeepsItsStateThroughRefreshesAndOutages(t *testing.T) {
	server, editStatus := startEditingProxy(t)
	page := openTab(t, server.URL+"/status#token="+adminToken)
	page.waitForText("Site a")
	const describeView = `[document.activeElement.value, getSelection(), Math.round(getSelection().getRangeAt(0).getBoundingClientRect().top / 10)]`
	page.evaluateScript(`document.querySelector("[value=a-node-9]").focus(), scrollTo(0, 1400),
		getSelection().selectAllChildren(document.querySelector("[data-key='b b-node-230']").cells[1])`)
	expectedView := page.evaluateScript(describeView)
	require.Contains(t, expectedView, "a-node-9,b-node-230,")
	editStatus.Store(new(func(s *Status) { s.Sites[0].Nodes[1].Health = "down" }))
	page.waitForText(`a-node-1\s+down`)
	require.Equal(t, expectedView, page.evaluateScript(describeView))

	editStatus.Store(new(func(s *Status) {
		s.Sites[0].Nodes[2].URL, s.Sites[0].Nodes[3].URL = "https://node-2.example:9000", "javascript:alert(1)//"
		s.GatewayLinkDown, s.Sites[0].Link.Up, s.Sites[1] = true, false, Site{Name: "b", Error: "no directory member answers"}
	}))
	page.waitForText(`(?is)Processes\s+unknown.*Site b.*unknown no directory member answers. Below is its state at \d.* ago.*7,820/s`)
	page.saveScreenshot("cut")

	server.Close()
	page.waitForText(`This node does not answer .*\s+Below is the status at \d.* s ago`)
	require.Equal(t, "https://node-2.example:9000/status", page.evaluateScript("[...document.links]"))
}

func TestPageFilesAreLocalAndUnderPolicy(t *testing.T) {
	url := startNodeOnLoopback(t)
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
