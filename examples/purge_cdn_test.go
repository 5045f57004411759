package examples

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const purgeTestTimeout = 40 * time.Second

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// serveFeed serves the IDs 0 to idCount-1 in pages of 100, and passes later requests to serveEnd.
func serveFeed(idCount int, serveEnd http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		start, _ := strconv.Atoi(r.FormValue("cursor"))
		if start == idCount {
			serveEnd(w, r)
			return
		}
		var deletes []map[string]string
		for index := start; index < min(start+100, idCount); index++ {
			deletes = append(deletes, map[string]string{"id": strconv.Itoa(index)})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"deletes": deletes, "cursor": strconv.Itoa(start + len(deletes)), "has_more": start+100 < idCount})
	}
}

func serveStatus(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
}

// runPurgeScript returns the output and the saved cursor of a run that must exit with 1 by itself.
func runPurgeScript(t *testing.T, gatewayURLs, purgeURL string, options ...string) (output, cursor string) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), purgeTestTimeout)
	defer cancel()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	command := exec.CommandContext(ctx, "python3", append([]string{"purge_cdn.py", purgeURL, cursorPath}, options...)...)
	command.Env = append(os.Environ(), "HAYSTORE_URL="+gatewayURLs, "HAYSTORE_TOKEN=token", "no_proxy=*")
	printed, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", printed)
	saved, _ := os.ReadFile(cursorPath) // absent until a page is purged
	return string(printed), string(saved)
}

func TestPurgeScriptReadsTheFeedAtAnotherGateway(t *testing.T) {
	t.Parallel()
	var purgeCount atomic.Int64
	purgeURL := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		purgeCount.Add(1)
		http.NotFound(w, r)
	})
	deadURL := startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	urls := fmt.Sprintf("%s,%s, %s/", deadURL, startServer(t, serveStatus(http.StatusServiceUnavailable)), startServer(t, serveFeed(250, serveStatus(http.StatusGone))))
	output, cursor := runPurgeScript(t, urls, purgeURL)
	require.Contains(t, output, "the feed has a gap")
	require.Equal(t, "250", cursor)
	require.GreaterOrEqual(t, purgeCount.Load(), int64(250))
}

func TestPurgeScriptReachesTheFeedBehindManySilentGateways(t *testing.T) {
	t.Parallel()
	silentURL := startServer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	output, _ := runPurgeScript(t, strings.Repeat(silentURL+",", 12)+startServer(t, serveFeed(1, serveStatus(http.StatusGone))), startServer(t, http.NotFound))
	require.Contains(t, output, "the feed has a gap")
}

func TestPurgeScriptPurgesConcurrentlyOverKeptConnections(t *testing.T) {
	t.Parallel()
	const idCount, minConcurrency = 1000, 4
	var mutex sync.Mutex
	addresses, ids, isConcurrent := map[string]bool{}, map[string]bool{}, make(chan struct{})
	releaseRequests := sync.OnceFunc(func() { close(isConcurrent) })
	var waitingCount atomic.Int64
	purgeURL := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if waitingCount.Add(1) >= minConcurrency {
			releaseRequests()
		}
		defer waitingCount.Add(-1)
		select {
		case <-isConcurrent:
		case <-r.Context().Done():
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		addresses[r.RemoteAddr], ids[path.Base(r.URL.Path)] = true, true
		http.NotFound(w, r)
	})
	runPurgeScript(t, startServer(t, serveFeed(idCount, serveStatus(http.StatusGone))), purgeURL)
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, ids, idCount)
	require.Less(t, len(addresses), idCount/10)
}

func TestPurgeScriptExitsWhenAPurgeIsLate(t *testing.T) {
	t.Parallel()
	unavailable := serveStatus(http.StatusServiceUnavailable)
	for name, handlers := range map[string]struct{ feed, purge http.HandlerFunc }{
		"the feed is unavailable": {unavailable, http.NotFound},
		"the feed has a backlog":  {serveFeed(1<<30, unavailable), http.NotFound},
		"purges fail":             {serveFeed(1, unavailable), unavailable},
		"purges hang":             {serveFeed(1, unavailable), func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, cursor := runPurgeScript(t, startServer(t, handlers.feed), startServer(t, handlers.purge), "--max-lag=1")
			require.Regexp(t, ` 1 s.*The cache may serve deleted objects`, output)
			require.NotEqual(t, "1", cursor, "the cursor has passed an ID that is not purged")
		})
	}
}

func TestPurgeScriptRepeatsPurgesWhileTheFeedIsUnavailable(t *testing.T) {
	t.Parallel()
	var purgeCount atomic.Int64
	purgeURL := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		purgeCount.Add(1)
		http.NotFound(w, r)
	})
	feedURL := startServer(t, serveFeed(1, func(w http.ResponseWriter, _ *http.Request) {
		if purgeCount.Load() < 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusGone)
	}))
	output, cursor := runPurgeScript(t, feedURL, purgeURL, "--repeat-delay=2")
	require.Contains(t, output, "the feed has a gap")
	require.Equal(t, "1", cursor)
}
