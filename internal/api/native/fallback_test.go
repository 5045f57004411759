package native

import (
	"net/http"
	"testing"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// The admin API on a gateway's port needs this to drop an abandoned change.
func TestFallbackHandlerSeesThatItsClientHasClosed(t *testing.T) {
	f, checks, release := newFixture(t, fixtureOptions{}), make(chan func() bool, 1), make(chan struct{})
	defer close(release)
	f.fallbackMux.HandleFunc("/change", func(_ http.ResponseWriter, request *http.Request) {
		checks <- httpserver.GetClientClosedCheck(request.Context())
		<-release
	})
	client := f.dialGateway().sendText("DELETE /change HTTP/1.1\r\nHost: test\r\n\r\n")
	isClientClosed := <-checks
	_ = client.Close()
	waittest.WaitUntil(t, "the handler sees the closed connection", isClientClosed)
}
