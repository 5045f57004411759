package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterruptedPutWaitsForTheReplyOfASlowLink(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"clip": strings.Repeat("x", 8<<20)})
	ctx, interrupt := context.WithCancel(t.Context())
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Path != "/healthz" {
			next.ServeHTTP(w, r)
			interrupt()
			time.Sleep(17 * time.Second) // the reply is sent when the handler returns
		}
	})
	requirePutRecordsOneObject(ctx, t, f)
}

func TestInterruptedPutRetriesAfterALostReply(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"photo": "content"})
	ctx, interrupt := context.WithCancel(t.Context())
	var repliesByKey sync.Map // the fake gateway ignores keys
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		key := r.Header.Get("Idempotency-Key")
		reply, isRepeat := repliesByKey.Load(key)
		if !isRepeat {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, r)
			repliesByKey.Store(key, recorder.Body.Bytes())
			interrupt()
			panic(http.ErrAbortHandler)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(reply.([]byte))
	})
	requirePutRecordsOneObject(ctx, t, f)
}

func requirePutRecordsOneObject(ctx context.Context, t *testing.T, f clientFixture) {
	root := newRootCommand()
	root.SetArgs([]string{"put", "tree", "-m", "manifest.csv"})
	root.SetErr(io.Discard)
	require.NoError(t, root.ExecuteContext(ctx))
	f.SetInterceptor(nil)
	f.requireSuccess("", "delete", "manifest.csv")
	f.requireCounts(1, 0)
}

// A write to a closed socket raises SIGPIPE too.
func TestPutContinuesAfterABrokenConnection(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"1": "1", "2": "2", "3": "3", "4": "4"})
	var once sync.Once
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		once.Do(func() {
			_ = syscall.Kill(os.Getpid(), syscall.SIGPIPE)
			time.Sleep(100 * time.Millisecond) // an ignored signal has no effect to wait for
		})
		next.ServeHTTP(w, r)
	})
	f.requireSuccess("", "put", "tree", "--parallel", "1")
	f.requireCounts(4, 4)
}
