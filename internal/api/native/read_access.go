package native

import (
	"cmp"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/trash"
)

// authorizeRead verifies the ID and any credential, and returns the Cache-Control of a successful response.
func (g *Gateway) authorizeRead(request *fasthttp.RequestCtx, idText []byte) (_ objectid.ID, cacheControl []byte, _ error) {
	isSigned := request.QueryArgs().Has("signature")
	id, tenant, err := g.checkReadAccess(request, idText, isSigned)
	if errors.Is(err, trash.ErrNamed) { // an object that has lost its name has no other way to be read
		if _, adminErr := g.authorizeToken(request, auth.ScopeAdmin); adminErr == nil {
			return id, []byte("no-store"), nil
		}
	}
	if err != nil {
		return id, nil, err
	}
	maxAge, sharedMaxAge := g.GetMaxAge(tenant), g.Config.PurgedCacheMaxAge.Get()
	var lifetime time.Duration
	if id.ExpiresUnix != 0 {
		lifetime, err = g.Objects.ExpiryClock.GetRemainingLifetime(id)
		maxAge, sharedMaxAge = min(maxAge, lifetime), min(sharedMaxAge, lifetime)
	}
	if err == nil && isSigned {
		lifetime, err = g.getURLLifetime(request.QueryArgs())
		maxAge = min(maxAge, lifetime)
	}
	switch {
	case err != nil:
		return id, nil, err
	case g.IsPrivate(tenant):
		return id, frontend.FormatPrivateCacheControl(maxAge), nil
	case isSigned:
		return id, frontend.FormatCacheControl(maxAge), nil
	case maxAge == g.Config.MaxAge.Get() && sharedMaxAge == g.Config.PurgedCacheMaxAge.Get():
		return id, g.cacheControl, nil
	}
	return id, frontend.FormatPublicCacheControl(maxAge, sharedMaxAge), nil
}

// checkReadAccess gives a client without access the same refusal for a live, a deleted and a forged ID.
func (g *Gateway) checkReadAccess(request *fasthttp.RequestCtx, idText []byte, isSigned bool) (id objectid.ID, tenant metadata.Tenant, err error) {
	var grant auth.Grant
	if g.Config.RequireSignedURLs && !isSigned { // VerifyID may call the directories
		if grant, err = g.authorizeReadToken(request); err != nil {
			return id, tenant, err
		}
	}
	id, key, verifyErr := g.VerifyID(idText)
	if !g.Tenants.IsAttributable(id, verifyErr) {
		return id, tenant, verifyErr
	}
	if tenant, err = g.Tenants.GetTenant(id.Tenant); err != nil {
		return id, tenant, err
	}
	switch httpserver.GetConn(request).Tenant = tenant.ID; {
	case isSigned && verifyErr == nil:
		return id, tenant, g.verifyReadSignature(request, idText, g.ListURLSecrets(tenant, key))
	case !g.IsPrivate(tenant), isSigned && !errors.Is(verifyErr, routes.ErrNeverIssued):
		return id, tenant, verifyErr
	case isSigned:
		return id, tenant, cmp.Or(g.verifyReadSignature(request, idText, g.ListURLSecrets(tenant, g.Routes.ListKeys()...)), verifyErr)
	case grant == auth.Grant{}:
		grant, err = g.authorizeReadToken(request)
	}
	return id, tenant, cmp.Or(err, g.Tenants.CheckOwner(grant, id, verifyErr))
}

func (g *Gateway) authorizeReadToken(request *fasthttp.RequestCtx) (auth.Grant, error) {
	grant, err := g.authorizeToken(request, auth.ScopeRead)
	if errors.Is(err, errUnauthorized) {
		err = errSignatureRequired
	}
	return grant, err
}

// verifyOwnID verifies an ID for a token that has the required scopes for its tenant.
func (g *Gateway) verifyOwnID(request *fasthttp.RequestCtx, idText []byte, required auth.Scope) (objectid.ID, *routes.Key, error) {
	grant, err := g.authorizeToken(request, required)
	if err != nil {
		return objectid.ID{}, nil, err
	}
	id, key, err := g.VerifyID(idText)
	return id, key, g.Tenants.CheckOwner(grant, id, err)
}

// isObjectPrivate takes an ID that authorizeRead has returned.
func (g *Gateway) isObjectPrivate(id objectid.ID) bool {
	tenant, err := g.Tenants.GetTenant(id.Tenant)
	return err != nil || g.IsPrivate(tenant)
}
