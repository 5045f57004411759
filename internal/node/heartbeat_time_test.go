package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

func TestLateHeartbeatResponseHasNoTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var received protocol.HeartbeatResponse
		h := heartbeater{}
		h.handlers = append(h.handlers, func(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) { received = response })
		sent, sentAt := protocol.HeartbeatResponse{ClusterVersion: 3, Time: sitetime.Reading{SiteUnixMilli: 1, PeerUnixMilli: 1}}, time.Now()
		h.deliverResponse(protocol.HeartbeatRequest{}, sent, sentAt)
		require.Equal(t, sent, received)
		time.Sleep(2 * heartbeatTimeout)
		h.deliverResponse(protocol.HeartbeatRequest{}, sent, sentAt)
		require.Equal(t, protocol.HeartbeatResponse{ClusterVersion: 3}, received)
	})
}
