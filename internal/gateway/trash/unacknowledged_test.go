package trash

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fakeOutcomes is a directory's record of the unacknowledged needles.
type fakeOutcomes struct {
	unsettled protocol.UnsettledWriters
	links     []metadata.CopyLink
}

func (f *fakeOutcomes) registerHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (protocol.UnsettledWriters, error) {
		return f.unsettled, nil
	})
	rpc.Handle(server, protocol.ListGroupLinks, func(context.Context, []cluster.NeedleKey) ([]metadata.CopyLink, error) { return f.links, nil })
}

func TestErasureWaitsForUnacknowledgedNeedlesWithItsContent(t *testing.T) {
	const erasedVolume, liveVolume, blockedVolume = 1, 2, 3
	newID := func(volume cluster.VolumeID, size int64) objectid.ID {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: 1}, Size: size, Checksum: 42, MediaCode: 1}
	}
	owner, live, chunkGroup := newID(erasedVolume, 10), newID(liveVolume, 10), objects.NewChunkGroupID(7)
	owner.Needle.Sequence = 0
	foreign := live
	foreign.Tenant = 7
	newLinks := func(group cluster.NeedleKey, id objectid.ID) []metadata.CopyLink {
		return []metadata.CopyLink{{Object: group, CopyID: id.FormatUnsigned()}}
	}
	network, contentGroup := rpctest.NewCluster(t), getContentGroup(owner)
	startWriter := func(report protocol.OutcomeReport) protocol.UnsettledWriters {
		endpoint, _ := network.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.ListUnreportedNeedles, func(context.Context, protocol.Empty) (protocol.OutcomeReport, error) { return report, nil })
		})
		return protocol.UnsettledWriters{Writers: []cluster.Node{{Name: "b-1", Process: 1, Endpoint: endpoint}}}
	}
	newPossibleRepeat := func(volume cluster.VolumeID) fakeOutcomes {
		repeats := protocol.PossibleRepeats{Volumes: []cluster.VolumeID{volume}, Obstacle: "unfinished append"}
		return fakeOutcomes{unsettled: protocol.UnsettledWriters{PossibleRepeats: repeats}}
	}
	for name, test := range map[string]struct {
		outcomes       fakeOutcomes
		expectedDetail string
	}{
		"live match":       {fakeOutcomes{links: newLinks(contentGroup, live)}, "does not justify a delete"},
		"confirmed match":  {fakeOutcomes{links: append(newLinks(contentGroup, live), newInUseLink(live))}, ""},
		"erased match":     {fakeOutcomes{links: newLinks(contentGroup, newID(erasedVolume, 10))}, ""},
		"deleted match":    {fakeOutcomes{links: newLinks(contentGroup, newID(blockedVolume, 10))}, "injected obstacle"},
		"other size":       {fakeOutcomes{links: newLinks(contentGroup, newID(liveVolume, 11))}, ""},
		"other tenant":     {fakeOutcomes{links: newLinks(contentGroup, foreign)}, ""},
		"live chunk":       {fakeOutcomes{links: newLinks(chunkGroup.Needle, newID(liveVolume, 5))}, "left a chunk"},
		"erased chunk":     {fakeOutcomes{links: newLinks(chunkGroup.Needle, newID(erasedVolume, 5))}, ""},
		"unread volume":    {fakeOutcomes{unsettled: protocol.UnsettledWriters{Obstacle: "still unread"}}, "still unread"},
		"possible repeat":  {newPossibleRepeat(erasedVolume), "unfinished append"},
		"repeat elsewhere": {newPossibleRepeat(liveVolume), ""},
		"idle writer":      {fakeOutcomes{unsettled: startWriter(protocol.OutcomeReport{Writer: 1})}, ""},
		"restarted writer": {fakeOutcomes{unsettled: startWriter(protocol.OutcomeReport{Writer: 2})}, "gateway b-1"},
		"unreported match": {
			fakeOutcomes{unsettled: startWriter(protocol.OutcomeReport{Writer: 1, Needles: []metadata.UnacknowledgedNeedle{{ID: live.FormatUnsigned()}}})},
			"does not justify a delete",
		},
	} {
		t.Run(name, func(t *testing.T) {
			endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				test.outcomes.registerHandlers(server)
				rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
					return map[cluster.VolumeID]protocol.LocateDeletedResponse{
						erasedVolume:  {Deleted: request.Needles},
						blockedVolume: {Deleted: request.Needles, HasOtherFiles: true, Obstacle: "injected obstacle"},
					}[request.Volume], nil
				})
				rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (protocol.ConcurrentVolumes, error) {
					return protocol.ConcurrentVolumes{}, nil
				})
			})
			directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
			s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
			s.Objects.FindKey = func(cluster.VolumeID) (*routes.Key, error) {
				return &routes.Key{Signer: objectid.NewSigner(cluster.Key{})}, nil
			}
			outcome := &protocol.ObjectOutcome{State: protocol.ObjectErased}
			require.NoError(t, s.checkUnacknowledged(t.Context(), []verifiedID{{owner, outcome}}, newLinks(owner.Needle, chunkGroup)))
			require.Equal(t, test.expectedDetail == "", outcome.State == protocol.ObjectErased)
			require.Contains(t, outcome.Detail, test.expectedDetail)
		})
	}
}
