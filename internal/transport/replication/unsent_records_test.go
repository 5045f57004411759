package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestLogFailsIfAReplicaHasRecordsThatItDidNotSend(t *testing.T) {
	log := newDetachedLog(1 << 40)
	entry := appendContent(log, 1)
	for index := range 2 * cluster.ReplicasPerSite {
		log.RecordProgress(cluster.Site(index/2), index%2, 2, nil)
	}
	require.True(t, entry.GetStatus().IsAborted)
}
