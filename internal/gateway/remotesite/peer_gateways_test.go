package remotesite

import (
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
