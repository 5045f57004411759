package native

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestGatewayThatReachesNoStoreOfItsSiteIsNotReadyForUploads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	for _, store := range f.stores[1:] {
		store.stop()
	}
	waittest.WaitUntil(t, "/readyz/uploads reports the isolation", func() bool {
		readiness := f.sendRequest(http.MethodGet, "/readyz/uploads", nil)
		return readiness.status == http.StatusServiceUnavailable && bytes.Contains(readiness.body, []byte("reaches no other store"))
	})
}
