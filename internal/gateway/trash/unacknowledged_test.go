package trash

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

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
	whole := newID(liveVolume, 30)
	whole.Checksum = 43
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
		repeats := protocol.PossibleRepeats{Volumes: []cluster.VolumeID{volume}, Blocker: "unfinished append"}
		return fakeOutcomes{unsettled: protocol.UnsettledWriters{PossibleRepeats: repeats}}
	}
	for name, test := range map[string]struct {
		outcomes       fakeOutcomes
		expectedDetail string
	}{
		"live match":       {fakeOutcomes{links: newLinks(contentGroup, live)}, "does not justify a delete"},
		"confirmed match":  {fakeOutcomes{links: append(newLinks(contentGroup, live), newInUseLink(live))}, ""},
		"erased match":     {fakeOutcomes{links: newLinks(contentGroup, newID(erasedVolume, 10))}, ""},
		"deleted match":    {fakeOutcomes{links: newLinks(contentGroup, newID(blockedVolume, 10))}, "injected blocker"},
		"other size":       {fakeOutcomes{links: newLinks(contentGroup, newID(liveVolume, 11))}, ""},
		"whole content":    {fakeOutcomes{links: newLinks(getContentGroup(whole), whole)}, "does not justify a delete"},
		"other tenant":     {fakeOutcomes{links: newLinks(contentGroup, foreign)}, ""},
		"live chunk":       {fakeOutcomes{links: newLinks(chunkGroup.Needle, newID(liveVolume, 5))}, "left a chunk"},
		"erased chunk":     {fakeOutcomes{links: newLinks(chunkGroup.Needle, newID(erasedVolume, 5))}, ""},
		"unread volume":    {fakeOutcomes{unsettled: protocol.UnsettledWriters{Blocker: "still unread"}}, "still unread"},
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
						blockedVolume: {Deleted: request.Needles, HasOtherFiles: true, Blocker: "injected blocker"},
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
			links := append(newLinks(owner.Needle, chunkGroup), newLinks(owner.Needle, protocol.NewConcatenationID(whole.Size, whole.Checksum))...)
			require.NoError(t, s.checkUnacknowledged(t.Context(), []verifiedID{{owner, outcome}}, links))
			require.Equal(t, test.expectedDetail == "", outcome.State == protocol.ObjectErased)
			require.Contains(t, outcome.Detail, test.expectedDetail)
		})
	}
}

func TestObjectsWithEqualContentShareTheCheckOfTheirGroup(t *testing.T) {
	var owners []verifiedID
	var members []metadata.CopyLink
	for sequence := range cluster.Sequence(5000) {
		id := newLinkedID(sequence, objectid.NamedMediaCode)
		if members = append(members, metadata.CopyLink{Object: getContentGroup(id), CopyID: id.FormatUnsigned()}); sequence < 200 {
			owners = append(owners, verifiedID{id, &protocol.ObjectOutcome{State: protocol.ObjectErased}})
		}
	}
	var responseLinkCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewMemoryCluster(t)
		endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (none protocol.UnsettledWriters, _ error) {
				return none, nil
			})
			rpc.Handle(server, protocol.ListGroupLinks, func(_ context.Context, groups []cluster.NeedleKey) (links []metadata.CopyLink, _ error) {
				for _, group := range groups {
					if group == members[0].Object {
						links = append(links, members...)
					}
				}
				responseLinkCount.Add(int64(len(links)))
				return links, nil
			})
			rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
				return protocol.LocateDeletedResponse{Deleted: request.Needles}, nil
			})
			rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (none protocol.ConcurrentVolumes, _ error) { return none, nil })
		})
		directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
		s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
		require.NoError(t, s.checkUnacknowledged(t.Context(), owners, nil))
	})
	require.Equal(t, protocol.ObjectErased, owners[0].outcome.State)
	require.EqualValues(t, 2*len(members), responseLinkCount.Load())
}
