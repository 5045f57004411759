package native

import (
	"cmp"
	"crypto/hmac"
	"fmt"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/signedurl"
)

const (
	defaultURLLifetime = 5 * time.Minute
	// maxAcceptedURLLifetime allows for a signer whose clock is ahead.
	maxAcceptedURLLifetime = signedurl.MaxLifetime + time.Hour
)

var (
	errSignatureRequired = frontend.NewError(fasthttp.StatusUnauthorized, "unauthorized", "reads need a signed URL or a bearer token")
	errBadSignature      = frontend.NewError(fasthttp.StatusForbidden, "invalid_signature", "the URL's signature does not match")
	errExpiredSignature  = frontend.NewError(fasthttp.StatusForbidden, "expired_signature", "the signed URL has expired")
	errURLLifetime       = frontend.NewError(fasthttp.StatusForbidden, "invalid_signature", fmt.Sprintf("expires must be a Unix time in seconds, at most %s ahead", signedurl.MaxLifetime))
	errNoURLSecret       = frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", "security.url_secret_file has no secret")
)

func (g *Gateway) getExpiredURLError(expiresUnix int64) error {
	return cmp.Or[error](g.Objects.ExpiryClock.ConfirmExpiry(expiresUnix), errExpiredSignature)
}

func (g *Gateway) verifyReadSignature(request *fasthttp.RequestCtx, idText []byte, secrets [][]byte) error {
	query := request.QueryArgs()
	signer := string(query.Peek(signedurl.SignerParameter))
	if !slices.ContainsFunc(signedurl.DeriveSignerSecrets(secrets, signer), func(secret []byte) bool {
		return hmac.Equal(query.Peek("signature"), signedurl.ComputeSignature(secret, idText, query.Peek("expires")))
	}) {
		return g.getCredentialError(errBadSignature)
	}
	httpserver.GetConn(request).AccessKey = signer
	return g.Tenants.CheckKey(signer)
}

// getURLLifetime returns the time until a signed read URL expires.
func (g *Gateway) getURLLifetime(query *fasthttp.Args) (time.Duration, error) {
	expires, _ := frontend.ParsePosition(query.Peek("expires")) // zero, and so expired, if malformed
	now, err := g.GetURLTime()
	switch remaining := time.Unix(expires, 0).Sub(now); {
	case err != nil:
		return 0, err
	case remaining <= 0:
		return 0, g.getExpiredURLError(expires)
	case remaining > maxAcceptedURLLifetime:
		return 0, errURLLifetime
	default:
		return remaining, nil
	}
}

// readGrant is a result of authorizeRead, whose cacheControl holds for the second authorizedUnix.
type readGrant struct {
	idText, cacheControl []byte
	authorizedUnix       int64
}

// renewCacheControl repeats authorizeRead after a wait, so that max-age ends by the expiry of the URL and the object.
func (g *Gateway) renewCacheControl(request *fasthttp.RequestCtx, grant readGrant) (cacheControl []byte, err error) {
	if g.Clock.GetWallTime().Unix() == grant.authorizedUnix {
		return grant.cacheControl, nil
	}
	_, cacheControl, err = g.authorizeRead(request, grant.idText)
	return cacheControl, err
}

func (g *Gateway) serveSignedURL(request *fasthttp.RequestCtx, idText []byte) error {
	id, key, err := g.verifyOwnID(request, idText, auth.ScopeSign)
	if err != nil {
		return err
	}
	tenant, tenantErr := g.Tenants.GetTenant(id.Tenant)
	expires, err := g.parseURLExpiry(request.QueryArgs())
	if err = cmp.Or(err, tenantErr); err != nil {
		return err
	}
	signer := httpserver.GetConn(request).AccessKey
	secrets := signedurl.DeriveSignerSecrets(g.ListURLSecrets(tenant, key), signer)
	if len(secrets) == 0 {
		return errNoURLSecret
	}
	respondWithURL(request, signedurl.AppendSigner(signedurl.SignRead(secrets[0], string(idText), expires), signer), expires)
	return nil
}

// parseURLExpiry returns the Unix time at which a URL that is signed now expires.
func (g *Gateway) parseURLExpiry(query *fasthttp.Args) (int64, error) {
	lifetime := int64(defaultURLLifetime / time.Second)
	if query.Has("ttl") {
		const limit = int64(signedurl.MaxLifetime / time.Second)
		if lifetime, _ = frontend.ParsePosition(query.Peek("ttl")); lifetime < 1 || lifetime > limit {
			return 0, frontend.NewBadRequest("invalid_ttl", "ttl must be a number of seconds from 1 to %d", limit)
		}
	}
	now, err := g.GetURLTime()
	return now.Unix() + lifetime, err
}

func respondWithURL(request *fasthttp.RequestCtx, path string, expiresUnix int64) {
	respondJSON(request, fasthttp.StatusOK, struct {
		URL     string `json:"url"`
		Expires int64  `json:"expires"`
	}{path, expiresUnix})
}
