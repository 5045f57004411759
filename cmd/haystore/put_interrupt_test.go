package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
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
	checkInterruptedPutRetries(t, func(http.ResponseWriter) { panic(http.ErrAbortHandler) })
}

func TestInterruptedPutRetriesAfterTheErrorOfABalancer(t *testing.T) {
	checkInterruptedPutRetries(t, func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) })
}

func TestInterruptedResumablePutConfirmsItsID(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"photo": "content"})
	id := f.requireSuccess("content", "put", "-")
	ctx, interrupt := context.WithCancel(t.Context())
	var delayCount atomic.Int32
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { // the fake gateway has no tus
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Location", "/v1/uploads/1")
		w.Header().Set("Upload-Offset", "0")
		if r.Method == http.MethodPost {
			return
		}
		w.Header().Set("Upload-Offset", "7")
		w.Header().Set("Haystore-Object-Id", id)
		if r.Method == http.MethodPatch {
			interrupt()
		}
		// The next request starts 16 s after the interrupt, and none has stalled or lost its reply.
		if delayCount.Add(1) <= 4 {
			time.Sleep(4 * time.Second)
			if r.Method == http.MethodHead {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}
	})
	requirePutRecordsOneObject(ctx, t, f, "--resumable")
}

func checkInterruptedPutRetries(t *testing.T, replaceReply func(http.ResponseWriter)) {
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
			replaceReply(w)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(reply.([]byte))
	})
	requirePutRecordsOneObject(ctx, t, f)
}

func requirePutRecordsOneObject(ctx context.Context, t *testing.T, f clientFixture, flags ...string) {
	root := newRootCommand()
	root.SetArgs(append([]string{"put", "tree", "-m", "manifest.csv"}, flags...))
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
