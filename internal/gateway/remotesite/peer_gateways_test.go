package remotesite

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestSampleWithoutAGatewayIsRenewedPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t)
		time.Sleep(10 * time.Minute)
		gateway := f.first.node
		gateway.URL = "http://gateway"
		f.sample.Store(&[]cluster.Node{gateway})
		time.Sleep(2 * peerTimeout)
		require.Len(t, f.ListPeerGateways(), 1)
	})
}

func TestSampleAfterAFailureReplacesOnlyTheFailedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t)
		setSample := func(prefix string) {
			var sample []cluster.Node
			for index := range 2 * peerCount {
				sample = append(sample, cluster.Node{Name: fmt.Sprint(prefix, index), Endpoint: f.first.node.Endpoint, URL: "http://gateway"})
			}
			f.sample.Store(&sample)
		}
		setSample("old")
		f.preferredCount.Store(20)
		time.Sleep(maxResampleInterval)
		setSample("new")
		f.ReportPeerFailure("old1")
		time.Sleep(2 * silenceTimeout)
		require.Equal(t, []string{"old0", "old2", "old3", "old4"}, listNames(f.ListPeers()))
		require.Equal(t, "new0", (*f.peers.Load())[peerCount].Name)
		time.Sleep(time.Minute)
		require.Equal(t, "old0", f.ListPeers()[0].Name)
		f.preferredCount.Store(30)
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{"new0", "new1", "new2", "new3"}, listNames(f.ListPeers()), "more nodes have started")
	})
}
