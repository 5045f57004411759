package examples

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestExamplesRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cat.jpg")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	for program, arguments := range map[string][]string{"go": {"run", "./go"}, "python3": {"example.py"}, "node": {"example.mjs"}} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			cluster := fakegateway.Start(t, 1)
			gatewayURL, err := url.Parse(cluster.Gateways[0].URL)
			require.NoError(t, err)
			// The first upload's connection ends without a response, as behind HAProxy during a cut.
			var firstKey atomic.Value
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if key := r.Header.Get("Idempotency-Key"); firstKey.CompareAndSwap(nil, key) {
					panic(http.ErrAbortHandler)
				} else if r.Method == http.MethodPost {
					assert.NotEmpty(t, key)
					assert.Equal(t, firstKey.Load(), key)
				}
				if r.Header.Get("Authorization") == "" { // as for a private tenant
					fakegateway.WriteError(w, http.StatusUnauthorized)
					return
				}
				httputil.NewSingleHostReverseProxy(gatewayURL).ServeHTTP(w, r)
			}))
			defer proxy.Close()
			command := exec.CommandContext(t.Context(), program, append(arguments, path)...)
			command.Env = append(os.Environ(), "HAYSTORE_URL="+proxy.URL, "HAYSTORE_TOKEN="+fakegateway.Token)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "read 7 bytes")
			uploadCount, liveCount := cluster.CountObjects()
			require.Equal(t, []int{1, 0}, []int{uploadCount, liveCount})
		})
	}
}
