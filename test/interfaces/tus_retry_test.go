package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTusJSClientKeepsItsUploadAfterA503ToAHead(t *testing.T) {
	packageDirectory := os.Getenv("TUS_JS_CLIENT")
	if packageDirectory == "" {
		t.Skip("TUS_JS_CLIENT does not name the directory of the npm package tus-js-client")
	}
	var requestCount, creationCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size, _ := io.Copy(io.Discard, r.Body)
		w.Header().Set("Upload-Offset", fmt.Sprint(size))
		w.Header().Set("Upload-Length", "10")
		w.Header().Set("Haystore-Object-Id", r.URL.Path)
		if count := requestCount.Add(1); count == 2 || count == 3 { // the first PATCH and HEAD
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if r.Method == http.MethodPost {
			w.Header().Set("Location", fmt.Sprint("/", creationCount.Add(1)))
		}
	}))
	defer server.Close()
	filePath, _ := writeRandomFile(t, 10)
	require.Equal(t, "/1", uploadInNode(t, packageDirectory, filePath, server.URL, documentedTusOptions))
}
