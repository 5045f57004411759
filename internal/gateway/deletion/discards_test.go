package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestSharedBatchListsOnlyItsDiscards(t *testing.T) {
	shared := batch{volumes: map[cluster.VolumeID]bool{}}
	require.True(t, shared.tryAddNeedles(makeKeys(1), metadata.DeleteRequest{}))
	require.True(t, shared.tryAddNeedles(makeKeys(2)))
	require.Equal(t, makeKeys(2), shared.discards)
}
