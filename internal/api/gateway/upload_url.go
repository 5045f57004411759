package gateway

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
)

var (
	errUploadURLUsed    = &apiError{fasthttp.StatusConflict, "upload_url_used", "the upload URL has taken its object, or too many unfinished uploads"}
	errOtherContentType = &apiError{fasthttp.StatusForbidden, "forbidden", "the upload URL permits another content type"}
)

// listUploadSecrets returns the secrets that verify an upload URL. The first signs. Such a URL names no key, so the
// secret derived from any key is valid.
func (g *Gateway) listUploadSecrets() (secrets [][]byte) {
	for _, key := range g.routes.ListKeys() {
		secrets = append(secrets, g.options.Tokens.URLSecrets.ListSecrets(key.URLSecret[:])...)
	}
	return secrets
}

func (g *Gateway) serveUploadURL(request *fasthttp.RequestCtx, _ []byte) error {
	query, limit := request.QueryArgs(), int64(g.options.Config.MaxObjectSize)
	maxSize, hasSize := parsePosition(query.Peek("max_size"))
	if !hasSize || maxSize > limit {
		return newBadRequest("invalid_size", "max_size must be a number of bytes from 0 to %d", limit)
	}
	expires, expiryErr := g.parseURLExpiry(query)
	objectTTL, ttlErr := parseTTL(query, "object_ttl")
	if err := cmp.Or(expiryErr, ttlErr); err != nil {
		return err
	}
	signed := signedurl.Upload{
		MaxSize: maxSize, ExpiresUnix: expires, ObjectTTLSeconds: int64(objectTTL / time.Second),
		Nonce: signedurl.GenerateNonce(g.options.Clock.GetWallTime()), ContentType: string(query.Peek("content_type")),
	}
	if err := signed.Validate(); err != nil {
		return newBadRequest("invalid_content_type", "%v", err)
	}
	secrets := g.listUploadSecrets()
	if len(secrets) == 0 {
		return errNoURLSecret
	}
	respondWithURL(request, signed.SignPath(secrets[0]), expires)
	return nil
}

// verifyUploadURL fetches the keys before it refuses a signature, which may come from a rebuilt directory's new key.
func (g *Gateway) verifyUploadURL(query string) (signedurl.Upload, error) {
	signed, isValid := signedurl.VerifyUpload(query, g.listUploadSecrets())
	if !g.routes.IsReady() || !isValid && g.routes.RefreshKeys(g.link.WatchLink()) != nil {
		return signed, errUnavailable
	}
	if !isValid {
		if signed, isValid = signedurl.VerifyUpload(query, g.listUploadSecrets()); !isValid {
			return signed, g.getCredentialError(errBadSignature)
		}
	}
	return signed, nil
}

// uploadTerms is what a token or a signed URL permits an upload.
type uploadTerms struct {
	maxSize int64
	ttl     time.Duration
	// mediaType is empty if the client may choose it.
	mediaType string
	// slot is zero if each request stores an object.
	slot     objects.Slot
	isSigned bool
}

// authorizeUpload checks the signature of a signed upload URL, and otherwise the token.
func (g *Gateway) authorizeUpload(request *fasthttp.RequestCtx) (terms uploadTerms, err error) {
	terms.maxSize = int64(g.options.Config.MaxObjectSize)
	if string(request.Path()) != signedurl.UploadsPath || !request.QueryArgs().Has("signature") {
		if err := g.checkToken(request, auth.ScopeUpload); err != nil {
			return terms, err
		}
		if terms.ttl, err = parseTTL(request.QueryArgs(), "ttl"); err == nil {
			terms.slot, err = g.parseIdempotencyKey(&request.Request.Header)
		}
		return terms, err
	}
	signed, err := g.verifyUploadURL(string(request.URI().QueryString()))
	if err == nil {
		err = g.awaitUploadTime()
	}
	now, clockErr := g.getURLTime()
	remaining := time.Unix(min(signed.ExpiresUnix, math.MaxUint32), 0).Sub(now)
	switch err = cmp.Or(err, clockErr); {
	case err != nil:
		return terms, err
	case remaining <= 0:
		return terms, errExpiredSignature
	case remaining > maxAcceptedURLLifetime || signed.ObjectTTLSeconds > int64(objects.MaxTTL/time.Second):
		return terms, newBadRequest("invalid_ttl", "an upload URL must expire within %s, and its object within %s", signedurl.MaxLifetime, objects.MaxTTL)
	}
	key := objects.DeriveRegisterKey("upload URL", signed.GetSignedText())
	slot := objects.Slot{Name: deriveSlotName(key), Lifetime: remaining + idempotencyLifetime, IssuedUnix: signed.GetIssuedUnix()}
	if slot.IssuedUnix == 0 {
		slot.IssuedUnix, slot.UndatedExpiresUnix = signed.ExpiresUnix-int64(maxAcceptedURLLifetime/time.Second), signed.ExpiresUnix
	}
	return uploadTerms{
		maxSize: min(terms.maxSize, signed.MaxSize), ttl: time.Duration(signed.ObjectTTLSeconds) * time.Second, mediaType: signed.ContentType,
		slot:     slot,
		isSigned: true,
	}, nil
}

// selectMediaType takes the type that the client gave, which may be empty.
func (t uploadTerms) selectMediaType(requested string) (string, error) {
	if len(requested) > needle.MaxMediaTypeLength || strings.ContainsFunc(requested, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return "", newBadRequest("invalid_content_type", "Content-Type has %d bytes, expected at most %d and no control character", len(requested), needle.MaxMediaTypeLength)
	}
	if t.mediaType != "" && requested != "" && requested != t.mediaType {
		return "", errOtherContentType
	}
	return cmp.Or(t.mediaType, requested, defaultMediaType), nil
}
