package main

import (
	"context"
	"io"
	"net/http"
	"strings"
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
	root := newRootCommand()
	root.SetArgs([]string{"put", "tree", "-m", "manifest.csv"})
	root.SetErr(io.Discard)
	require.NoError(t, root.ExecuteContext(ctx))
	f.SetInterceptor(nil)
	f.requireSuccess("", "delete", "manifest.csv")
	f.requireCounts(1, 0)
}
