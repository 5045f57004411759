package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestAcknowledgedEndDoesNotDependOnTheFile(t *testing.T) {
	f := startFixture(t)
	written := f.createWriteReplica(1, 3).request.WriteReplica
	neverCreated := written
	neverCreated.Shard++
	f.catalog.removeShard(f.ListShards(1)[0])
	for writeReplica, expected := range map[cluster.WriteReplica]cluster.Sequence{written: 3, neverCreated: 0} {
		response, err := f.scanParts(t.Context(), protocol.ScanPartsRequest{Volume: 1, WriteReplicas: []cluster.WriteReplica{writeReplica}})
		require.NoError(t, err)
		require.Equal(t, &expected, response.AcknowledgedEnd)
	}
}
