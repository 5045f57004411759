package native

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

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

func TestReusedConnectionKeepsTheHeaderUntilTheBodyArrives(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	for _, variant := range []string{"HTTP/1.0\r\nConnection: keep-alive", "HTTP/1.1\r\nExpect: other"} {
		client := f.dialGateway()
		for _, size := range []int{1, 1, 100_000} {
			client.sendText("POST %s %s\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", objectsPath, variant, writeToken, size)
			require.NoError(t, client.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := client.reader.Peek(1)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "no 100 Continue precedes the body")
			content := strings.Repeat("x", size)
			f.requireContent(f.parseCreated(client.sendText("%s", content).readResponse(), []byte(content)))
		}
	}
}
