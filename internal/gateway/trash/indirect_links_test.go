package trash

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// The chain alternates between two volumes, and leads through an object that is not deleted.
func TestChainOfLinksTakesOneCallForEachPage(t *testing.T) {
	const chainLength, liveIndex, pageSize = 600, 500, 200
	newID := func(index int) objectid.ID {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.VolumeID(1 + index%2), Sequence: cluster.Sequence(index)}, MediaCode: 1}
	}
	var links []metadata.CopyLink
	var deleted []cluster.NeedleKey
	for index := range chainLength {
		if links = append(links, metadata.CopyLink{Object: newID(index).Needle, CopyID: newID(index + 1).FormatUnsigned()}); index != liveIndex {
			deleted = append(deleted, newID(index).Needle)
		}
	}
	machine, _ := statetest.NewPair(t)
	command := state.NewDeleteNeedles(deleted)
	command.CopyLinks = links
	machine.MustApply(command)
	var callCount atomic.Int64
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (response protocol.LocateDeletedResponse, _ error) {
			callCount.Add(1)
			tombstones, err := machine.GetTombstones(request.Volume, 0)
			if err != nil {
				return response, err
			}
			response.Deleted = metadata.NewNeedleSet(tombstones)
			if response.CopyLinks, err = machine.ListCopyLinks(request.Volume, request.Needles.ToBitmap()); err == nil && request.FollowsLinks {
				response.IndirectLinks, err = machine.FollowCopyLinks(response.CopyLinks, pageSize)
			}
			return response, err
		})
	})
	s := &Service{Directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})}
	verified := []verifiedID{{newID(0), &protocol.ObjectOutcome{State: protocol.ObjectErased}}}
	all, err := s.addIndirectLinks(t.Context(), verified, links[:1], map[metadata.CopyLink]bool{}, newLinkedOwners(verified))
	require.NoError(t, err)
	require.Len(t, all, liveIndex)
	require.Equal(t, metadata.CopyLink{Object: newID(0).Needle, CopyID: newID(liveIndex).FormatUnsigned()}, all[liveIndex-1])
	require.LessOrEqual(t, callCount.Load(), int64(liveIndex/pageSize+2))
}
