package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayWithoutItsTokensIsNotReadyForUploads(t *testing.T) {
	f := newSlotFixture(t)
	f.options.Tokens.LacksUploadSecrets.Store(true)
	readiness := f.sendRequest(http.MethodGet, "/readyz/uploads", nil)
	require.Equal(t, http.StatusServiceUnavailable, readiness.status)
	require.Contains(t, string(readiness.body), "token_file")
}
