package native

import (
	"encoding/json"
	"math/rand/v2"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	gatewayLookupPath = objectsPath + "/{id}/gateway"
	// headerGateway has a node's name, in the answer to a balancer's lookup and in the read that follows it.
	headerGateway = "Haystore-Gateway"
	// redirectedParameter marks the target of a redirect. Gateways whose maps differ would otherwise redirect a read to each other.
	redirectedParameter = "redirected"
)

// serveGatewayLookup calls no other process, so that a balancer can use a short timeout.
func (g *Gateway) serveGatewayLookup(request *fasthttp.RequestCtx, idText []byte) error {
	id, _, err := g.authorizeRead(request, idText)
	if err != nil {
		return err
	}
	name := g.Direct.ChooseGateway(id)
	if g.Objects.Reader.IsKnownDeleted(id.Needle) {
		name = g.Node.Name // a holder may not have the tombstone yet
	}
	respondUncacheable(request, fasthttp.StatusNoContent)
	request.Response.Header.Set(headerGateway, name)
	return nil
}

// rerouteRead answers a read of byteCount bytes that another gateway should serve, if its sender has asked for that.
func (g *Gateway) rerouteRead(request *fasthttp.RequestCtx, id objectid.ID, byteCount int64) (isAnswered bool) {
	header := &request.Request.Header
	followsRedirect := string(header.Peek(locations.HeaderRouting)) == locations.RoutingDirect
	if !followsRedirect && string(header.Peek(headerGateway)) != g.Node.Name || g.Objects.Reader.IsKnownDeleted(id.Needle) {
		return false
	}
	switch location, isLocal := g.Direct.FindHolders(id); {
	case isLocal && !g.Direct.AdmitRead(id.Needle, byteCount):
		respondUncacheable(request, locations.StatusHot)
	case !isLocal && followsRedirect && len(location.Holders) > 0 && !request.QueryArgs().Has(redirectedParameter):
		grant := g.getAdmissionGrant(request) // a holder can apply a rate or a priority only if it gets the token
		redirect := locations.Redirect{Response: describeLocation(location, id), NeedsToken: g.isObjectPrivate(id) || grant.Rate > 0 || grant.IsBatch}
		encoded, _ := json.Marshal(redirect) // cannot fail for this type
		respondUncacheable(request, fasthttp.StatusTemporaryRedirect)
		request.Response.Header.SetBytesV(locations.HeaderLocations, encoded)
		request.QueryArgs().Set(redirectedParameter, "1")
		request.Response.Header.Set(fasthttp.HeaderLocation, redirect.URLs[rand.IntN(len(redirect.URLs))]+string(request.URI().RequestURI()))
	default:
		return false
	}
	return true
}

func respondUncacheable(request *fasthttp.RequestCtx, status int) {
	request.SetStatusCode(status)
	httpserver.GetConn(request).AddField(fasthttp.HeaderCacheControl, []byte("no-store"))
}
