package objects

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestWaitForAClusterVersionCoversAHeartbeatAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{}
		service.RecordClusterVersion(cluster.Version5)
		require.False(t, service.awaitClusterVersion(t.Context(), cluster.Version6))
		time.AfterFunc(2*protocol.HeartbeatInterval, func() { service.RecordClusterVersion(cluster.Version6) })
		require.True(t, service.awaitClusterVersion(t.Context(), cluster.Version6))
	})
}
