package native

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/registerkey"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/tenants"
)

var (
	errUploadURLUsed    = frontend.NewError(fasthttp.StatusConflict, "upload_url_used", "the upload URL has taken its object, or too many unfinished uploads")
	errOtherContentType = frontend.NewError(fasthttp.StatusForbidden, "forbidden", "the upload URL permits another content type")
	errUnsignedHeader   = frontend.NewError(fasthttp.StatusForbidden, "forbidden", "an upload URL permits neither Content-Encoding nor Content-Disposition")
)

// hasPresentationHeader reports whether a stored header would let readers see more than max_size, or a file of another type.
func hasPresentationHeader(header *fasthttp.RequestHeader) bool {
	values := slices.Concat(slices.Clone(header.PeekAll(fasthttp.HeaderContentEncoding)), header.PeekAll(fasthttp.HeaderContentDisposition)) // PeekAll reuses its result
	return slices.ContainsFunc(values, func(value []byte) bool { return len(value) > 0 })
}

// listUploadSecrets returns the secrets that verify an upload URL. The first signs. Such a URL names no key, so the
// secret derived from any key is valid.
func (g *Gateway) listUploadSecrets(tenant metadata.Tenant) [][]byte {
	return g.ListURLSecrets(tenant, g.Routes.ListKeys()...)
}

func (g *Gateway) serveUploadURL(request *fasthttp.RequestCtx, _ []byte) error {
	grant, err := g.authorizeToken(request, auth.ScopeSign)
	if err != nil {
		return err
	}
	query, limit := request.QueryArgs(), int64(g.Config.MaxObjectSize)
	maxSize, hasSize := frontend.ParsePosition(query.Peek("max_size"))
	if !hasSize || maxSize > limit {
		return frontend.NewBadRequest("invalid_size", "max_size must be a number of bytes from 0 to %d", limit)
	}
	expires, expiryErr := g.parseURLExpiry(query)
	objectTTL, ttlErr := parseTTL(query, "object_ttl")
	tenant, tenantErr := g.Tenants.GetTenant(grant.TenantID)
	if err := cmp.Or(expiryErr, ttlErr, tenantErr); err != nil {
		return err
	}
	signed := signedurl.Upload{
		MaxSize: maxSize, ExpiresUnix: expires, ObjectTTLSeconds: int64(objectTTL / time.Second),
		ContentType: string(query.Peek("content_type")), Tenant: grant.TenantName, Signer: grant.AccessKey,
	}
	signed.Nonce = registerkey.GenerateNonce(signed, g.Clock.GetWallTime(), g.Node.Endpoint.Site)
	if err := signed.Validate(); err != nil {
		return frontend.NewBadRequest("invalid_content_type", "%v", err)
	}
	secrets := g.listUploadSecrets(tenant)
	if len(secrets) == 0 {
		return errNoURLSecret
	}
	respondWithURL(request, signed.SignPath(secrets[0]), expires)
	return nil
}

// verifyUploadURL fetches the keys before it refuses a signature, which may come from a rebuilt directory's new key.
func (g *Gateway) verifyUploadURL(query string, tenant metadata.Tenant) (signedurl.Upload, error) {
	signed, isValid := signedurl.VerifyUpload(query, g.listUploadSecrets(tenant))
	if tenant.ID == cluster.DefaultTenant && !isValid {
		if !g.Routes.IsReady() || g.Routes.RefreshKeys(g.Link.WatchLink()) != nil {
			return signed, frontend.ErrUnavailable
		}
		signed, isValid = signedurl.VerifyUpload(query, g.listUploadSecrets(tenant))
	}
	if !isValid || cmp.Or(signed.Tenant, cluster.DefaultTenantName) != tenant.Name {
		return signed, g.getCredentialError(errBadSignature)
	}
	return signed, g.Tenants.CheckKey(signed.Signer)
}

// uploadTerms is what a token or a signed URL permits an upload.
type uploadTerms struct {
	tenant  cluster.TenantID
	maxSize int64
	ttl     time.Duration
	// mediaType is empty if the client may choose it.
	mediaType string
	// idempotency record is zero if each request stores an object.
	idempotency objects.IdempotencyRecord
	isSigned    bool
	// accessKey names the key whose revocation ends the upload. It is empty if there is none.
	accessKey string
}

// checkUploadCredential repeats the authorization before a commit, since a body may take days. A signed URL need not be unexpired.
func (g *Gateway) checkUploadCredential(request *fasthttp.RequestCtx, terms uploadTerms) error {
	if !terms.isSigned {
		return g.checkToken(request, auth.ScopeUpload)
	}
	tenant, err := g.Tenants.GetTenant(terms.tenant)
	if err == nil {
		_, err = g.verifyUploadURL(string(request.URI().QueryString()), tenant)
	}
	return err
}

// authorizeUpload checks the signature of a signed upload URL, and otherwise the token.
func (g *Gateway) authorizeUpload(request *fasthttp.RequestCtx) (terms uploadTerms, err error) {
	terms.maxSize = int64(g.Config.MaxObjectSize)
	if string(request.Path()) != signedurl.UploadsPath || !request.QueryArgs().Has("signature") {
		grant, err := g.authorizeToken(request, auth.ScopeUpload)
		if terms.tenant, terms.accessKey = grant.TenantID, grant.AccessKey; err != nil {
			return terms, err
		}
		if request.QueryArgs().Has("object_ttl") {
			return terms, frontend.NewBadRequest("invalid_ttl", "object_ttl is a parameter of /v1/upload-urls; an upload takes ttl")
		}
		if terms.ttl, err = parseTTL(request.QueryArgs(), "ttl"); err == nil {
			terms.idempotency, err = g.parseIdempotencyKey(&request.Request.Header, terms.tenant)
		}
		return terms, err
	}
	tenant, err := g.Tenants.FindTenant(cmp.Or(string(request.QueryArgs().Peek("tenant")), cluster.DefaultTenantName))
	if errors.Is(err, tenants.ErrUnknownTenant) {
		return terms, errBadSignature
	} else if err != nil {
		return terms, err
	}
	httpserver.GetConn(request).Tenant = tenant.ID
	signed, err := g.verifyUploadURL(string(request.URI().QueryString()), tenant)
	if err == nil {
		err = g.AwaitUploadTime()
	}
	now, clockErr := g.GetURLTime()
	remaining := time.Unix(min(signed.ExpiresUnix, math.MaxUint32), 0).Sub(now)
	switch err = cmp.Or(err, clockErr); {
	case err != nil:
		return terms, err
	case remaining <= 0:
		return terms, g.getExpiredURLError(signed.ExpiresUnix)
	case remaining > maxAcceptedURLLifetime || signed.ObjectTTLSeconds > int64(objects.MaxTTL/time.Second):
		return terms, frontend.NewBadRequest("invalid_ttl", "an upload URL must expire within %s, and its object within %s", signedurl.MaxLifetime, objects.MaxTTL)
	case hasPresentationHeader(&request.Request.Header):
		return terms, errUnsignedHeader
	}
	key := registerkey.HashUploadURL(signed)
	// A needle's origin tells a path from a key only by its longer lifetime, in seconds.
	idempotency := objects.IdempotencyRecord{Name: deriveIdempotencyName(key), Lifetime: max(remaining, time.Second) + idempotencyLifetime, IssuedUnix: signed.GetIssuedUnix()}
	if idempotency.IssuedUnix == 0 {
		idempotency.IssuedUnix, idempotency.UndatedExpiresUnix = signed.ExpiresUnix-int64(maxAcceptedURLLifetime/time.Second), signed.ExpiresUnix
	}
	return uploadTerms{
		maxSize: min(terms.maxSize, signed.MaxSize), ttl: time.Duration(signed.ObjectTTLSeconds) * time.Second, mediaType: signed.ContentType,
		tenant: tenant.ID, idempotency: idempotency,
		isSigned: true, accessKey: signed.Signer,
	}, nil
}

// selectMediaType takes the type that the client gave, which may be empty.
func (t uploadTerms) selectMediaType(requested string) (string, error) {
	if len(requested) > needle.MaxMediaTypeLength || strings.ContainsFunc(requested, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return "", frontend.NewBadRequest("invalid_content_type", "Content-Type has %d bytes, expected at most %d and no control character", len(requested), needle.MaxMediaTypeLength)
	}
	if t.mediaType != "" && requested != "" && requested != t.mediaType {
		return "", errOtherContentType
	}
	return cmp.Or(t.mediaType, requested, defaultMediaType), nil
}
