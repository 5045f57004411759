package native

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/gateway"
)

func TestRedirectNamesTheHolderOfTheFragment(t *testing.T) {
	f := newFixture(t, fixtureOptions{isStriped: true, configure: func(config *gateway.Config) { config.RequireSignedURLs = true }})
	f.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	path := f.uploadObject(1).path
	for _, suffix := range []string{"", "/gateway"} {
		require.Equal(t, http.StatusUnauthorized, f.sendRequest(http.MethodGet, path+suffix, nil, locations.HeaderRouting, locations.RoutingDirect).status)
	}
	received := f.sendWithToken(http.MethodGet, path+".jpg?width=1", nil, locations.HeaderRouting, locations.RoutingDirect)
	require.Equal(t, http.StatusTemporaryRedirect, received.status)
	require.Equal(t, "http://a-1"+path+".jpg?width=1&redirected=1", received.header.Get("Location"))
	require.Equal(t, "no-store", received.header.Get("Cache-Control"))
	require.JSONEq(t, `{"urls": ["http://a-1"], "sequence_end": 1000, "needs_token": true}`, received.header.Get(locations.HeaderLocations))

	require.Equal(t, "a-1", f.sendWithToken(http.MethodGet, path+".jpg/gateway", nil).header.Get(headerGateway))
	require.Equal(t, http.StatusOK, f.sendWithToken(http.MethodGet, path, nil, headerGateway, f.Node.Name).status)
}

func TestRedirectedReadIsNotRedirectedAgain(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	stored := f.uploadObject(1)
	target, err := url.Parse(f.getObject(stored, locations.HeaderRouting, locations.RoutingDirect).header.Get("Location"))
	require.NoError(t, err)
	// This gateway stands for a target whose own map names other holders.
	received := f.sendRequest(http.MethodGet, target.RequestURI(), nil, locations.HeaderRouting, locations.RoutingDirect)
	require.Equal(t, http.StatusOK, received.status)
	require.EqualValues(t, stored.content, received.body)
}

func TestHolderRefusesAViralObjectOnlyIfTheRequestPermitsIt(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{0, 1}})
	stored := f.uploadObject(1)
	getStatus := func(header ...string) int { return f.sendRequest(http.MethodGet, stored.path, nil, header...).status }
	require.Equal(t, http.StatusOK, getStatus(locations.HeaderRouting, locations.RoutingDirect))
	require.True(t, f.Direct.AdmitRead(stored.id.Needle, 1<<40))
	require.Equal(t, locations.StatusHot, getStatus(locations.HeaderRouting, locations.RoutingDirect))
	require.Equal(t, locations.StatusHot, getStatus(headerGateway, f.Node.Name))
	require.Equal(t, http.StatusOK, getStatus(headerGateway, "a-1"))
	require.Equal(t, http.StatusOK, getStatus())
}

func TestGatewayThatDeletedAnObjectSendsItsReadToNoHolder(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	stored := f.uploadObject(1)
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil).status)
	f.getObject(stored, locations.HeaderRouting, locations.RoutingDirect).requireError(t, http.StatusNotFound, "not_found")
	require.Equal(t, f.Node.Name, f.sendRequest(http.MethodGet, stored.path+"/gateway", nil).header.Get(headerGateway))
}

func TestRedirectAsksForATokenThatHasALimit(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	path := f.uploadObject(1).path
	for attributes, expected := range map[string]bool{"": false, "rate=100": true, "priority=batch": true} {
		f.replaceWriteToken(attributes)
		var redirect locations.Redirect
		received := f.sendWithToken(http.MethodGet, path, nil, locations.HeaderRouting, locations.RoutingDirect)
		require.NoError(t, json.Unmarshal([]byte(received.header.Get(locations.HeaderLocations)), &redirect))
		require.Equal(t, expected, redirect.NeedsToken, attributes)
	}
}
