package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/auth"
	"github.com/mipic/haystore/internal/objectid"
)

const (
	defaultURLLifetime = 5 * time.Minute
	maxURLLifetime     = 7 * 24 * time.Hour
	signatureSize      = 16
)

var (
	errSignatureRequired = &apiError{fasthttp.StatusUnauthorized, "unauthorized", "reads need a signed URL or a bearer token"}
	errBadSignature      = &apiError{fasthttp.StatusForbidden, "invalid_signature", "the URL's signature does not match"}
	errExpiredSignature  = &apiError{fasthttp.StatusForbidden, "expired_signature", "the signed URL has expired"}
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

// computeSignature covers the texts as they appear in the URL. An ID's version fixes its length.
func computeSignature(secret, idText, expiresText []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(idText)
	mac.Write(expiresText)
	return base64.RawURLEncoding.AppendEncode(nil, mac.Sum(nil)[:signatureSize])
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
		return id, append([]byte("private, "), formatCacheControl(maxAge)...), nil
	case !isSigned:
		return id, publicControl, nil
	}
	expiresText := query.Peek("expires")
	if !slices.ContainsFunc(g.options.Tokens.URLSecrets.ListSecrets(key.URLSecret[:]), func(secret []byte) bool {
		return hmac.Equal(query.Peek("signature"), computeSignature(secret, idText, expiresText))
	}) {
		return id, nil, errBadSignature
	}
	expires, _ := parsePosition(expiresText) // serveSignedURL wrote it
	remaining := time.Unix(expires, 0).Sub(g.options.Clock.GetWallTime())
	if remaining <= 0 {
		return id, nil, errExpiredSignature
	}
	return id, formatCacheControl(min(maxAge, remaining)), nil
}

func (g *Gateway) serveSignedURL(request *fasthttp.RequestCtx, idText []byte) error {
	_, key, err := g.verifyID(idText)
	if err != nil {
		return err
	}
	lifetime := int64(defaultURLLifetime / time.Second)
	if query := request.QueryArgs(); query.Has("ttl") {
		const limit = int64(maxURLLifetime / time.Second)
		if lifetime, _ = parsePosition(query.Peek("ttl")); lifetime < 1 || lifetime > limit {
			return newBadRequest("invalid_ttl", "ttl must be a number of seconds from 1 to %d", limit)
		}
	}
	secrets := g.options.Tokens.URLSecrets.ListSecrets(key.URLSecret[:])
	if len(secrets) == 0 {
		return errNoURLSecret
	}
	expires := g.options.Clock.GetWallTime().Unix() + lifetime
	signature := computeSignature(secrets[0], idText, strconv.AppendInt(nil, expires, 10))
	respondJSON(request, fasthttp.StatusOK, struct {
		URL     string `json:"url"`
		Expires int64  `json:"expires"`
	}{fmt.Sprintf("%s/%s?expires=%d&signature=%s", objectsPath, idText, expires, signature), expires})
	return nil
}
