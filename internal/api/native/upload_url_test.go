package native

import (
	"crypto/hmac"
	"crypto/sha256"
	"net/http"
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
)

func TestUploadURLVerifiesWithAKeyThatTheGatewayHasYetToLearn(t *testing.T) {
	f, key := newFixture(t, fixtureOptions{}), cluster.GenerateKey(cluster.SiteB)
	secret := hmac.New(sha256.New, key.Secret[:])
	secret.Write([]byte("haystore signed URL secret, version 1"))
	path := signedurl.Upload{ExpiresUnix: 1, Nonce: "12345678"}.SignPath(secret.Sum(nil))
	f.sendRequest(http.MethodPost, path, nil).requireError(t, http.StatusForbidden, "invalid_signature")
	for _, directory := range f.directories {
		directory.withLock(func() { directory.keys = append(slices.Clip(directory.keys), key) })
	}
	f.sendRequest(http.MethodPost, path, nil).requireError(t, http.StatusForbidden, "expired_signature")
}
