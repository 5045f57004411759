package client_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/mipic/haystore/client"
)

func TestDrainingSocketBufferIsNoStall(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{StallTimeout: 3 * time.Second, MaxAttempts: 1})
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		var body bytes.Buffer
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.CopyN(&body, r.Body, 32<<10)
		}
		r.Body = io.NopCloser(&body)
		next.ServeHTTP(w, r)
	})
	putContent(t, store, makeContent(1500<<10))
}
