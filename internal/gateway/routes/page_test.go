package routes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestVolumesWithoutShardsFreeTheirMemory(t *testing.T) {
	routes := newTable()
	getExpectedRoute := func(id cluster.VolumeID) cluster.Route {
		if id >= pageSize || id%100 != 0 {
			return cluster.Route{Volume: id}
		}
		return cluster.Route{Volume: id, Disks: []cluster.DiskID{cluster.DiskID(id + 1)}}
	}
	for id := range cluster.VolumeID(2 * pageSize) {
		routes.setRoute(cluster.Route{Volume: id, Disks: []cluster.DiskID{1, 2}})
	}
	for id := range cluster.VolumeID(3 * pageSize) {
		routes.setRoute(getExpectedRoute(id))
	}
	for id := range cluster.VolumeID(3 * pageSize) {
		require.Equal(t, getExpectedRoute(id), routes.getRoute(id))
	}
	require.Len(t, routes.pages, 1)
	require.LessOrEqual(t, cap(routes.pages[0].entries), 3*routes.routeCount)
}

func TestRouteOfADroppedVolumeIsGoneAfterARestartToo(t *testing.T) {
	options := newOptions(t, registerNothing)
	m := Open(options)
	const droppedID, keptID = metadata.VolumeSetSize + 9, metadata.VolumeSetSize + 10
	m.receivePage(newRoutePage(1, droppedID, 1, 2))
	m.receivePage(newRoutePage(2, keptID, 1, 2))
	dropped := metadata.VolumeSet{First: metadata.VolumeSetSize}
	dropped.AddVolume(droppedID)
	m.receivePage(protocol.FollowRoutesResponse{Dropped: []metadata.VolumeSet{dropped}})
	for _, current := range []*Map{m, Open(options)} {
		require.Equal(t, []cluster.VolumeID{keptID}, current.RefillSample(nil, 2))
	}
}
