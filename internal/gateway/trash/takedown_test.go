package trash

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func newLinkedID(sequence cluster.Sequence, mediaCode uint8) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: sequence}, MediaCode: mediaCode, Size: 10, Checksum: 7}
}

// repeatID has links to the previous object of its key, and to a copy without a name.
var repeatID, previousID, unnamedID = newLinkedID(1, objectid.NamedMediaCode), newLinkedID(2, objectid.NamedMediaCode), newLinkedID(3, 0)

// listMarkedCopies returns the copies that a takedown of repeatID marks, if the directory has recorded the uploads of unacknowledged.
func listMarkedCopies(t *testing.T, isBound bool, unacknowledged ...objectid.ID) []objectid.ID {
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{CopyLinks: []metadata.CopyLink{
				{Object: repeatID.Needle, CopyID: previousID.FormatUnsigned()}, {Object: repeatID.Needle, CopyID: unnamedID.FormatUnsigned()},
			}}, nil
		})
		rpc.Handle(server, protocol.ListGroupLinks, func(context.Context, []cluster.NeedleKey) (links []metadata.CopyLink, _ error) {
			for _, id := range unacknowledged {
				links = append(links, metadata.CopyLink{Object: getContentGroup(id), CopyID: id.FormatUnsigned()})
			}
			return links, nil
		})
		rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (unsettled protocol.UnsettledWriters, _ error) {
			if len(unacknowledged) == 0 {
				unsettled.Obstacle = "the volume's writer is gone"
			}
			return unsettled, nil
		})
	})
	s := &Service{Directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})}
	copies, err := s.listLinkedCopies(t.Context(), []verifiedID{{ID: repeatID}}, isBound)
	require.NoError(t, err)
	return copies
}

func TestTakedownOfAPossiblyUnboundObjectDoesNotMarkTheObjectOfItsKey(t *testing.T) {
	require.Equal(t, []objectid.ID{unnamedID}, listMarkedCopies(t, false, repeatID))
	require.Equal(t, []objectid.ID{previousID, unnamedID}, listMarkedCopies(t, true, repeatID), "a name proves the write")
	require.Equal(t, []objectid.ID{previousID, unnamedID}, listMarkedCopies(t, false, previousID), "the repeat was acknowledged")
}

func TestTakedownBeforeAnUploadsOutcomeIsRecordedDoesNotMarkTheObjectOfItsKey(t *testing.T) {
	copies := listMarkedCopies(t, false)
	knownbug.ExpectFailure(t, "takedown-of-unbound-object-bars-recovery", func(t require.TestingT) { require.NotContains(t, copies, previousID) })
}
