package native

import (
	"net/http"
	"strings"
	"testing"
)

func TestSignedPathRefusesUnsignedPresentationHeaders(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	for _, headers := range [][]string{{"Content-Encoding", "gzip"}, {"content-disposition", "", "content-disposition", "attachment; filename=setup.exe"}} {
		f.sendRequest(http.MethodPost, path, strings.NewReader("12"), headers...).requireError(t, http.StatusForbidden, "forbidden")
		f.sendTusCreation(path, 2, headers...).requireError(t, http.StatusForbidden, "forbidden")
	}
	f.parseCreated(f.sendRequest(http.MethodPost, path, strings.NewReader("12")), []byte("12"))
}
