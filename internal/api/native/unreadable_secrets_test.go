package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayWithoutItsTokensIsNotReadyForUploads(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.Tokens.LacksUploadSecrets.Store(true)
	readiness := f.sendRequest(http.MethodGet, "/readyz/uploads", nil)
	require.Equal(t, http.StatusServiceUnavailable, readiness.status)
	require.Contains(t, string(readiness.body), "token_file")
}
