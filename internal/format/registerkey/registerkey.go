// Package registerkey derives the register of an idempotency key or a signed upload URL, which gateways and clients
// compute alike. docs/use/uploads.md describes it for other languages.
package registerkey

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
)

// DeriveKey returns the key for text among those of one purpose.
func DeriveKey(purpose string, text []byte) [16]byte {
	digest := sha256.Sum256(append([]byte(purpose+"\n"), text...))
	return [16]byte(digest[:])
}

// HashIdempotencyKey returns the key of idempotencyKey's register.
func HashIdempotencyKey(idempotencyKey []byte) [16]byte {
	return DeriveKey("idempotency key", idempotencyKey)
}

// HashTenantKey is HashIdempotencyKey within a tenant. The home site is the same for all, so a client need not know its tenant.
func HashTenantKey(tenant cluster.TenantID, idempotencyKey []byte) [16]byte {
	key := HashIdempotencyKey(idempotencyKey)
	if tenant != cluster.DefaultTenant {
		confined := DeriveKey(fmt.Sprint("idempotency key of tenant ", tenant), idempotencyKey)
		copy(key[:len(key)-1], confined[:])
	}
	return key
}

// HashUploadURL returns the key of upload's register.
func HashUploadURL(upload signedurl.Upload) [16]byte {
	return DeriveKey("upload URL", upload.GetSignedText())
}

// GetHomeSite returns the site that holds the register of an idempotency key or a signed upload URL.
func GetHomeSite(key [16]byte) cluster.Site { return cluster.Site(key[len(key)-1] & 1) }

// GenerateIdempotencyKey returns a random idempotency key whose home is site.
func GenerateIdempotencyKey(site cluster.Site) string {
	for {
		if idempotencyKey := rand.Text(); GetHomeSite(HashIdempotencyKey([]byte(idempotencyKey))) == site {
			return idempotencyKey
		}
	}
}

// GenerateNonce returns a random nonce with which the home of upload is site.
func GenerateNonce(upload signedurl.Upload, issuedAt time.Time, site cluster.Site) string {
	for {
		if upload.Nonce = signedurl.GenerateNonce(issuedAt); GetHomeSite(HashUploadURL(upload)) == site {
			return upload.Nonce
		}
	}
}
