package native

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestStripedPartIsConfirmedOnlyByAWholeStripe(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lastAnswer          []protocol.ConfirmingFragment
		expectedAppendCount int64
	}{
		"whole stripe":        {[]protocol.ConfirmingFragment{{Stripe: 1, Fragment: 5}}, 3},
		"holder has a fence":  {nil, 4},
		"other stripe":        {[]protocol.ConfirmingFragment{{Stripe: 2, Fragment: 5}}, 4},
		"duplicated fragment": {[]protocol.ConfirmingFragment{{Stripe: 1, Fragment: 4}}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, heldLocally)
			striped := f.getNeedleKey(0)
			f.stores[2].unconfirmed.addNeedle(striped)
			f.stores[3].unconfirmed.addNeedle(striped)
			route := cluster.Route{Volume: striped.Volume, Stripe: &cluster.Stripe{ID: 1, Bounds: cluster.StripeBounds{0, 1, 1, 1, 1}}}
			var holders []metadata.NodeRecord
			for index := range cluster.NarrowFragments {
				answer := []protocol.ConfirmingFragment{{Stripe: 1, Fragment: uint8(index)}}
				if index == cluster.NarrowFragments-1 {
					answer = test.lastAnswer
				}
				holder := cluster.Node{Name: fmt.Sprint("holder-", index), Disks: []cluster.DiskID{getDiskID(10 + index)}}
				holder.Endpoint, _ = f.network.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
					rpc.Handle(server, protocol.ConfirmParts, func(_ context.Context, request protocol.PartList) (protocol.ConfirmPartsResponse, error) {
						return protocol.ConfirmPartsResponse{Shards: make([]cluster.ShardID, len(request.Parts)), Fragments: answer}, nil
					})
				})
				holders, route.Disks = append(holders, metadata.NodeRecord{Node: holder}), append(route.Disks, holder.Disks...)
			}
			f.directories[0].withLock(func() { f.directories[0].current.Disks = []cluster.DiskID{getDiskID(0), getDiskID(1)} })
			f.directories[1].withLock(func() { f.directories[1].nodes, f.directories[1].current = holders, route })
			f.requireContent(f.uploadObject(manifest.PartSize + 1))
			require.Equal(t, test.expectedAppendCount, f.fakeWriter.appendCount.Load())
		})
	}
}
