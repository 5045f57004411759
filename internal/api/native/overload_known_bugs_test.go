package native

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// starvedListener accepts at the rate of a process that lacks CPU.
type starvedListener struct{ net.Listener }

func (l starvedListener) Accept() (net.Conn, error) {
	time.Sleep(100 * time.Millisecond)
	return l.Listener.Accept()
}

func TestKnownBugsOfAnAcceptBacklog(t *testing.T) {
	t.Parallel()
	f, listener := newFixture(t, fixtureOptions{cutsLink: true}), listenOnLoopback(t)
	f.url = "http://" + listener.Addr().String()
	for range 30 {
		require.NoError(t, f.dialGateway().sendText(unknownObjectRequest).Close())
	}
	uploading, reading := f.dialGateway().beginUpload("Content-Length: 1"), f.dialGateway().sendText(unknownObjectRequest)
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	cutAt := time.Now()
	f.serveListener(starvedListener{listener}, f.HTTP)
	require.Equal(t, http.StatusServiceUnavailable, uploading.readResponse().status)
	knownbug.ExpectFailure(t, "saturated-gateway-refuses-late", func(t require.TestingT) { require.Less(t, time.Since(cutAt), 2*time.Second) })
	reading.readResponse()
	knownbug.ExpectFailure(t, "saturated-gateway-refuses-late", func(t require.TestingT) { require.Less(t, time.Since(cutAt), f.Config.MaxQueueDelay.Get()) })
}

func TestStalledSiteCountsAsCutOffUntilItAnswers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{cutsLink: true})
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	waittest.WaitUntil(t, "the link is down", func() bool { return f.CheckLink() != nil })
	require.Equal(t, http.StatusServiceUnavailable, f.dialGateway().sendUpload("Content-Length: 1", "1").readResponse().status)
	f.remoteStore.pause.setClosed(false)
	waittest.WaitUntil(t, "an upload succeeds", func() bool {
		return f.dialGateway().sendUpload("Content-Length: 1", "1").readResponse().status == http.StatusCreated
	})
}
