package gateway

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

// starvedListener accepts at the rate of a process that lacks CPU.
type starvedListener struct{ net.Listener }

func (l starvedListener) Accept() (net.Conn, error) {
	time.Sleep(100 * time.Millisecond)
	return l.Listener.Accept()
}

func TestKnownBugsOfAnAcceptBacklog(t *testing.T) {
	t.Parallel()
	f, listener := newFixture(t, fixtureOptions{}), listenOnLoopback(t)
	f.url = "http://" + listener.Addr().String()
	for range 30 {
		require.NoError(t, f.dialGateway().sendText(unknownObjectRequest).Close())
	}
	uploading, reading := f.dialGateway().beginUpload("Content-Length: 1"), f.dialGateway().sendText(unknownObjectRequest)
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	cutAt := time.Now()
	f.serveListener(starvedListener{listener}, f.server)
	require.Equal(t, http.StatusServiceUnavailable, uploading.readResponse().status)
	knownbug.ExpectFailure(t, "saturated-gateway-refuses-late", func(t require.TestingT) { require.Less(t, time.Since(cutAt), 2*time.Second) })
	reading.readResponse()
	knownbug.ExpectFailure(t, "overload-outlasts-its-cause", func(t require.TestingT) { require.Less(t, time.Since(cutAt), f.options.Config.MaxQueueDelay.Get()) })
}

func TestKnownBugStalledPeersCountAsALinkCut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	f.link.WatchLink()
	knownbug.ExpectFailure(t, "overload-outlasts-its-cause", func(t require.TestingT) { require.Never(t, f.link.IsLinkDown, testTimeout, 10*time.Millisecond) })
}
