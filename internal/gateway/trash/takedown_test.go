package trash

import (
	"context"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func newLinkedID(sequence cluster.Sequence, mediaCode uint8) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: sequence}, MediaCode: mediaCode, Size: 10, Checksum: 7}
}

// repeatID has links to the previous object of its key, and to a copy without a name.
var repeatID, previousID, unnamedID = newLinkedID(1, objectid.NamedMediaCode), newLinkedID(2, objectid.NamedMediaCode), newLinkedID(3, 0)

// repeatRecord is what the cluster knows of the upload of repeatID.
type repeatRecord struct {
	isBound, isSettled, isDiscarded, hasWriterExited bool
	// The directory has recorded unacknowledged, and the writer has yet to report unreported.
	unacknowledged, unreported []objectid.ID
}

// listMarkedCopies returns the copies that a takedown of repeatID marks, and the error that keeps it pending.
func listMarkedCopies(t *testing.T, record repeatRecord) ([]objectid.ID, error) {
	network := rpctest.NewCluster(t)
	writer, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ListUnreportedNeedles, func(context.Context, protocol.Empty) (report protocol.OutcomeReport, _ error) {
			for _, id := range record.unreported {
				report.Needles = append(report.Needles, metadata.UnacknowledgedNeedle{ID: id.FormatUnsigned()})
			}
			return report, nil
		})
	})
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			located := protocol.LocateDeletedResponse{SettledCount: repeatID.Needle.Sequence, CopyLinks: []metadata.CopyLink{
				{Object: repeatID.Needle, CopyID: previousID.FormatUnsigned()}, {Object: repeatID.Needle, CopyID: unnamedID.FormatUnsigned()},
			}}
			if record.isSettled {
				located.SettledCount++
			}
			if record.isDiscarded {
				located.Garbage = metadata.NewNeedleSet(roaring.BitmapOf(uint32(repeatID.Needle.WithFlag(cluster.DiscardMark).Sequence)))
			}
			return located, nil
		})
		rpc.Handle(server, protocol.ListGroupLinks, func(context.Context, []cluster.NeedleKey) (links []metadata.CopyLink, _ error) {
			for _, id := range record.unacknowledged {
				links = append(links, metadata.CopyLink{Object: getContentGroup(id), CopyID: id.FormatUnsigned()})
			}
			return links, nil
		})
		rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (protocol.UnsettledWriters, error) {
			if record.hasWriterExited {
				return protocol.UnsettledWriters{Blocker: "the volume's writer is gone"}, nil
			}
			return protocol.UnsettledWriters{Writers: []cluster.Node{{Endpoint: writer}}}, nil
		})
	})
	s := &Service{Directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})}
	return s.listLinkedCopies(t.Context(), []verifiedID{{ID: repeatID}}, record.isBound)
}

func TestTakedownOfAPossiblyUnboundObjectDoesNotMarkTheObjectOfItsKey(t *testing.T) {
	for name, test := range map[string]struct {
		record        repeatRecord
		marksPrevious bool
	}{
		"unacknowledged":            {repeatRecord{isSettled: true, unacknowledged: []objectid.ID{repeatID}}, false},
		"unreported":                {repeatRecord{unreported: []objectid.ID{repeatID}}, false},
		"discarded":                 {repeatRecord{isSettled: true, isDiscarded: true}, false},
		"a name proves the write":   {repeatRecord{isBound: true, isSettled: true, unacknowledged: []objectid.ID{repeatID}}, true},
		"acknowledged":              {repeatRecord{isSettled: true, hasWriterExited: true, unacknowledged: []objectid.ID{previousID}}, true},
		"acknowledged a moment ago": {repeatRecord{unreported: []objectid.ID{previousID}}, true},
	} {
		expected := []objectid.ID{unnamedID}
		if test.marksPrevious {
			expected = []objectid.ID{previousID, unnamedID}
		}
		copies, err := listMarkedCopies(t, test.record)
		require.NoError(t, err, name)
		require.Equal(t, expected, copies, name)
	}
}

func TestTakedownBeforeAnUploadsOutcomeIsRecordedDoesNotMarkTheObjectOfItsKey(t *testing.T) {
	copies, err := listMarkedCopies(t, repeatRecord{hasWriterExited: true})
	require.ErrorContains(t, err, "not recorded yet")
	require.Equal(t, []objectid.ID{unnamedID}, copies)
}
