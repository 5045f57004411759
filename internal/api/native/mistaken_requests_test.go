package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/signedurl"
)

func TestUploadWithObjectTTLIsRefused(t *testing.T) {
	refusal := newIdempotencyFixture(t).sendWithToken(http.MethodPost, objectsPath+"?object_ttl=60", strings.NewReader("12"))
	require.Equal(t, http.StatusBadRequest, refusal.status)
	require.Contains(t, string(refusal.body), "invalid_ttl")
}

func TestHeadIgnoresAMethodOverride(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	for range 2 {
		head := f.sendRequest(http.MethodHead, location, nil, headerTusResumable, tusVersion, headerMethodOverride, http.MethodDelete)
		require.Equal(t, http.StatusOK, head.status)
	}
}
