package gateway

import (
	"crypto/hmac"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
)

const (
	defaultURLLifetime = 5 * time.Minute
	// maxAcceptedURLLifetime allows for a signer whose clock is ahead.
	maxAcceptedURLLifetime = signedurl.MaxLifetime + time.Hour
)

var (
	errSignatureRequired = &apiError{fasthttp.StatusUnauthorized, "unauthorized", "reads need a signed URL or a bearer token"}
	errBadSignature      = &apiError{fasthttp.StatusForbidden, "invalid_signature", "the URL's signature does not match"}
	errExpiredSignature  = &apiError{fasthttp.StatusForbidden, "expired_signature", "the signed URL has expired"}
	errURLLifetime       = &apiError{fasthttp.StatusForbidden, "invalid_signature", fmt.Sprintf("expires must be a Unix time in seconds, at most %s ahead", signedurl.MaxLifetime)}
	errNoURLSecret       = &apiError{fasthttp.StatusServiceUnavailable, "unavailable", "security.url_secret_file has no secret"}
)

// formatCacheControl forbids stale responses, which a cache that reaches no gateway could serve after a delete.
func formatCacheControl(maxAge time.Duration) []byte {
	return fmt.Appendf(nil, "must-revalidate, max-age=%d", maxAge/time.Second)
}

// formatPublicCacheControl is for reads that need no signature.
func formatPublicCacheControl(maxAge, sharedMaxAge time.Duration) []byte {
	if sharedMaxAge == 0 {
		return formatCacheControl(maxAge)
	}
	return fmt.Appendf(formatCacheControl(maxAge), ", s-maxage=%d", sharedMaxAge/time.Second)
}

// formatPrivateCacheControl keeps a response out of shared caches, whose key may omit the token and the signature.
func formatPrivateCacheControl(maxAge time.Duration) []byte {
	return append([]byte("private, "), formatCacheControl(maxAge)...)
}

// getURLTime returns the time by which URLs are signed and expire, if the other machines confirm it.
func (g *Gateway) getURLTime() (time.Time, error) {
	_, err := g.objects.ExpiryClock.GetTime()
	return g.options.Clock.GetWallTime(), err
}

// authorizeRead verifies the ID and any signature, and returns the Cache-Control of a successful response.
func (g *Gateway) authorizeRead(request *fasthttp.RequestCtx, idText []byte) (_ objectid.ID, cacheControl []byte, _ error) {
	query := request.QueryArgs()
	isSigned := query.Has("signature")
	if g.options.Config.RequireSignedURLs && !isSigned {
		if err := g.checkToken(request, auth.ScopeRead); errors.Is(err, errUnauthorized) {
			return objectid.ID{}, nil, errSignatureRequired
		} else if err != nil {
			return objectid.ID{}, nil, err
		}
	}
	id, key, err := g.verifyID(idText)
	maxAge, publicControl := g.options.Config.MaxAge.Get(), g.cacheControl
	if err == nil && id.ExpiresUnix != 0 {
		var lifetime time.Duration
		lifetime, err = g.objects.ExpiryClock.GetRemainingLifetime(id)
		maxAge = min(maxAge, lifetime)
		publicControl = formatPublicCacheControl(maxAge, min(g.options.Config.PurgedCacheMaxAge.Get(), lifetime))
	}
	switch {
	case err != nil:
		return id, nil, err
	case !isSigned && g.options.Config.RequireSignedURLs:
		return id, formatPrivateCacheControl(maxAge), nil
	case !isSigned:
		return id, publicControl, nil
	}
	expiresText := query.Peek("expires")
	if !slices.ContainsFunc(g.options.Tokens.URLSecrets.ListSecrets(key.URLSecret[:]), func(secret []byte) bool {
		return hmac.Equal(query.Peek("signature"), signedurl.ComputeSignature(secret, idText, expiresText))
	}) {
		return id, nil, g.getCredentialError(errBadSignature)
	}
	expires, _ := parsePosition(expiresText) // zero, and so expired, if malformed
	now, err := g.getURLTime()
	if err != nil {
		return id, nil, err
	}
	remaining := time.Unix(expires, 0).Sub(now)
	if remaining <= 0 {
		return id, nil, errExpiredSignature
	}
	if remaining > maxAcceptedURLLifetime {
		return id, nil, errURLLifetime
	}
	if g.options.Config.RequireSignedURLs {
		return id, formatPrivateCacheControl(min(maxAge, remaining)), nil
	}
	return id, formatCacheControl(min(maxAge, remaining)), nil
}

// readGrant is a result of authorizeRead, whose cacheControl holds for the second authorizedUnix.
type readGrant struct {
	idText, cacheControl []byte
	authorizedUnix       int64
}

// renewCacheControl repeats authorizeRead after a wait, so that max-age ends by the expiry of the URL and the object.
func (g *Gateway) renewCacheControl(request *fasthttp.RequestCtx, grant readGrant) (cacheControl []byte, err error) {
	if g.options.Clock.GetWallTime().Unix() == grant.authorizedUnix {
		return grant.cacheControl, nil
	}
	_, cacheControl, err = g.authorizeRead(request, grant.idText)
	return cacheControl, err
}

func (g *Gateway) serveSignedURL(request *fasthttp.RequestCtx, idText []byte) error {
	_, key, err := g.verifyID(idText)
	if err != nil {
		return err
	}
	expires, err := g.parseURLExpiry(request.QueryArgs())
	if err != nil {
		return err
	}
	secrets := g.options.Tokens.URLSecrets.ListSecrets(key.URLSecret[:])
	if len(secrets) == 0 {
		return errNoURLSecret
	}
	respondWithURL(request, signedurl.SignRead(secrets[0], string(idText), expires), expires)
	return nil
}

// parseURLExpiry returns the Unix time at which a URL that is signed now expires.
func (g *Gateway) parseURLExpiry(query *fasthttp.Args) (int64, error) {
	lifetime := int64(defaultURLLifetime / time.Second)
	if query.Has("ttl") {
		const limit = int64(signedurl.MaxLifetime / time.Second)
		if lifetime, _ = parsePosition(query.Peek("ttl")); lifetime < 1 || lifetime > limit {
			return 0, newBadRequest("invalid_ttl", "ttl must be a number of seconds from 1 to %d", limit)
		}
	}
	now, err := g.getURLTime()
	return now.Unix() + lifetime, err
}

func respondWithURL(request *fasthttp.RequestCtx, path string, expiresUnix int64) {
	respondJSON(request, fasthttp.StatusOK, struct {
		URL     string `json:"url"`
		Expires int64  `json:"expires"`
	}{path, expiresUnix})
}
