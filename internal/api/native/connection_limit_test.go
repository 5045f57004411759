package native

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway"
)

const unknownObjectRequest = "GET /v1/objects/x HTTP/1.1\r\nHost: test\r\n\r\n"

func TestIdleConnectionYieldsItsSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.MaxConnections, config.MaxQueueDelay = 1, 0 }})
	idle := f.dialGateway().sendText(healthRequest)
	idle.readResponse()
	var burst []*rawClient
	for range 50 {
		burst = append(burst, f.dialGateway().sendText(unknownObjectRequest))
	}
	for _, client := range burst {
		client.readResponse().requireError(t, http.StatusNotFound, "not_found")
		require.NoError(t, client.Close())
	}
	require.NoError(t, idle.SetReadDeadline(time.Now().Add(testTimeout))) // the burst can outlast the earlier deadline
	_, err := idle.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestHealthCheckIsAnsweredWhileAllConnectionsAreBusy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) {
		config.MaxConnections, config.HeaderTimeout, config.StallTimeout = 1, units.Duration(2*testTimeout), units.Duration(2*testTimeout)
	}})
	// All requests are queued first, since a connection on which this test paused before sending would rightly be evicted.
	listener := listenOnLoopback(t)
	f.url = "http://" + listener.Addr().String()
	busy := f.dialGateway().beginUpload("Expect: 100-continue\r\nContent-Length: 1")
	var excess []*rawClient
	for range 20 {
		defer f.dialGateway().Close()
		defer f.dialGateway().sendText("GET /").Close()
		excess = append(excess, f.dialGateway().sendText(unknownObjectRequest))
	}
	f.serveListener(listener, f.HTTP)
	require.Equal(t, http.StatusContinue, busy.readResponse().status)
	require.Equal(t, http.StatusOK, f.dialGateway().sendText(healthRequest).readResponse().status)
	for _, client := range excess {
		client.readResponse().requireError(t, http.StatusServiceUnavailable, "overloaded")
	}
	require.Equal(t, http.StatusCreated, busy.sendText("x").readResponse().status)
}

func TestImageReadIsRefusedBeforeOtherRequestsThatWaitForASlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) {
		config.HeaderTimeout, config.StallTimeout = units.Duration(2*testTimeout), units.Duration(2*testTimeout)
	}})
	image, listener, options := f.uploadObject(1000), listenOnLoopback(t), f.HTTP
	f.url, options.MaxConnections, options.MaxSlotWait = "http://"+listener.Addr().String(), 1, 20*time.Second
	busy := f.dialGateway().beginUpload("Expect: 100-continue\r\nContent-Length: 1")
	other := f.dialGateway().sendText(unknownObjectRequest)
	f.serveListener(listener, options)
	require.Equal(t, http.StatusContinue, busy.readResponse().status)
	f.getObject(image).requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.NoError(t, busy.Close())
	other.readResponse().requireError(t, http.StatusNotFound, "not_found")
}
