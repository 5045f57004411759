package admin

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestStatusIncludesTheOutageOfTheSlowerSitesGateway(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		requireDelayedOutage(t, [2]Site{}, 20*time.Millisecond)
	})
}

func TestStatusWaitsForAGatewayThatIsCutFromItsDirectory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		requireDelayedOutage(t, [2]Site{{IsCutFromDirectory: true}}, statusTimeout+500*time.Millisecond)
	})
}

func requireDelayedOutage(t *testing.T, sites [2]Site, outageDelay time.Duration) {
	startClient := func(outage string, delay time.Duration) *Client {
		server := memoryHTTP.NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/healthz" {
				time.Sleep(delay)
			}
			_ = json.NewEncoder(w).Encode(Status{Sites: sites, GatewayOutage: outage})
		}))
		server.Start()
		t.Cleanup(server.Close)
		return newTestClient(server.URL)
	}
	client := startClient("", 0)
	client.groups = append(client.groups, startClient("no node answers", outageDelay).groups...)
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "no node answers", status.GatewayOutage)
}

func TestStatusOfAReplacedSiteIsIgnored(t *testing.T) {
	var current, replaced Status
	current.Generations[1], replaced.GatewayLinkDown = 1, true
	for _, pair := range [][2]Status{{current, replaced}, {replaced, current}} {
		pair[0].mergeStatus(pair[1])
		require.Equal(t, current, pair[0])
	}
}
