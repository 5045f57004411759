package routes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestHolderIsSuspectOnlyForTheVolumesOfItsImpairedDisk(t *testing.T) {
	routes := newTable()
	getHealth := func(disk cluster.DiskID) cluster.Health {
		return routes.locateNeedle(cluster.Route{Disks: []cluster.DiskID{disk}}, 0).Holders[0].Health
	}
	record := metadata.NodeRecord{Node: cluster.Node{Name: "node", Disks: []cluster.DiskID{1, 2}}, ImpairedDisks: []cluster.DiskID{2}}
	routes.setNode(record)
	require.Equal(t, cluster.Healthy, getHealth(1))
	require.Equal(t, cluster.Suspect, getHealth(2))
	record.Removed = true
	routes.setNode(record)
	require.Empty(t, routes.diskOwners)
}
