package fleet

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestVolumesForImagesGetDisksOfTheirOwn(t *testing.T) {
	const writerCount = 7
	now := time.Now()
	f, topology := newLargeSite(now)
	topology.Meta.Imported.Complete = true
	maps.DeleteFunc(topology.Nodes, func(_ string, node state.Node) bool { return node.Node.Disks[0] >= 2*writerCount })
	for range 3 { // later rounds replace each writer's volume
		usedDisks := map[cluster.DiskID]bool{}
		for writer := range writerCount {
			targets, err := f.chooseWriteReplicas(topology, protocol.PlaceWriteReplicasRequest{ImageWriter: fmt.Sprint(writer)}, "", now)
			require.NoError(t, err)
			usedDisks[targets[0].ID], usedDisks[targets[1].ID] = true, true
		}
		require.Len(t, usedDisks, 2*writerCount)
	}
}
