package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusIncludesTheOutageOfTheSlowerSitesGateway(t *testing.T) {
	startClient := func(outage string, delay time.Duration) *Client {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(delay)
			_ = json.NewEncoder(w).Encode(Status{GatewayOutage: outage})
		}))
		t.Cleanup(server.Close)
		return newTestClient(server.URL)
	}
	client := startClient("", 0)
	client.groups = append(client.groups, startClient("no node answers", 20*time.Millisecond).groups...)
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "no node answers", status.GatewayOutage)
}
