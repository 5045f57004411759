package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHTTP10UploadNeedsALength(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	header := "POST " + objectsPath + " HTTP/1.0\r\nAuthorization: Bearer " + writeToken + "\r\n"
	f.dialGateway().sendText("%s%s", header, "\r\nphoto").readResponse().requireError(t, http.StatusBadRequest, "malformed_request")
	for _, framedBody := range []string{"Content-Length: 5\r\n\r\nphoto", "content-length: 0\r\n\r\n"} {
		require.Equal(t, http.StatusCreated, f.dialGateway().sendText("%s%s", header, framedBody).readResponse().status)
	}
}
