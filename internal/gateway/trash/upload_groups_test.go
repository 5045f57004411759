package trash

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestErasureWaitsForTheOtherUploadsOfItsKey(t *testing.T) {
	key := &routes.Key{Signer: objectid.NewSigner(cluster.Key{})}
	owner, erased, live := newLinkedID(1, objectid.NamedMediaCode), newLinkedID(2, objectid.NamedMediaCode), newLinkedID(3, objectid.NamedMediaCode)
	erased.Checksum, live.Checksum, live.Needle.Volume = 8, 9, 2
	foreign, group := live, protocol.NewUploadGroupID(1<<63+5, 1<<31+6)
	foreign.Tenant = 7
	repeated := erased
	repeated.Needle.Sequence = 4
	newPartLink := func(id objectid.ID) metadata.CopyLink {
		return metadata.CopyLink{Object: protocol.GetUnusedPartGroup(group), CopyID: id.FormatUnsigned()}
	}
	for name, test := range map[string]struct {
		links          []metadata.CopyLink
		uploads        map[objectid.ID]names.Upload
		tableErr       error
		expectedDetail string
	}{
		"erased part":    {links: []metadata.CopyLink{newPartLink(erased)}},
		"other tenant":   {links: []metadata.CopyLink{newPartLink(foreign)}},
		"confirmed part": {links: []metadata.CopyLink{newPartLink(live), newInUseLink(live)}},
		"live part":      {links: []metadata.CopyLink{newPartLink(erased), newPartLink(live)}, expectedDetail: "erase " + key.Signer.Sign(live).String() + "."},
		"repeated part":  {links: []metadata.CopyLink{newPartLink(repeated)}, expectedDetail: "the copy " + key.Signer.Sign(live).String()},
		"open upload":    {uploads: map[objectid.ID]names.Upload{group: {ID: "upload-1"}}, expectedDetail: "upload-1"},
		"silent table":   {tableErr: errors.New("injected failure"), expectedDetail: "injected failure"},
	} {
		t.Run(name, func(t *testing.T) {
			network := rpctest.NewCluster(t)
			endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (located protocol.LocateDeletedResponse, _ error) {
					if request.Volume == owner.Needle.Volume {
						located.Deleted, located.CopyLinks = request.Needles, []metadata.CopyLink{{Object: owner.Needle, CopyID: group.FormatUnsigned()}}
						if request.Needles.ToBitmap().Contains(uint32(repeated.Needle.Sequence)) {
							located.CopyLinks = []metadata.CopyLink{{Object: repeated.Needle, CopyID: live.FormatUnsigned()}}
						}
					}
					return located, nil
				})
				rpc.Handle(server, protocol.ListGroupLinks, func(_ context.Context, groups []cluster.NeedleKey) ([]metadata.CopyLink, error) {
					return slices.DeleteFunc(slices.Clone(test.links), func(link metadata.CopyLink) bool { return !slices.Contains(groups, link.Object) }), nil
				})
				rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (none protocol.UnsettledWriters, _ error) {
					return none, nil
				})
				rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (none protocol.ConcurrentVolumes, _ error) { return none, nil })
			})
			directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
			s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
			s.Objects.FindKey = func(cluster.VolumeID) (*routes.Key, error) { return key, nil }
			s.VerifyID = func([]byte, <-chan struct{}) (objectid.ID, *routes.Key, error) { return owner, key, nil }
			s.FindOpenUploads = func(context.Context, []objectid.ID) (map[objectid.ID]names.Upload, error) {
				return test.uploads, test.tableErr
			}
			outcomes, err := s.CheckPurge(t.Context(), []string{owner.String()})
			require.NoError(t, err)
			require.Equal(t, test.expectedDetail == "", outcomes[0].State == protocol.ObjectErased, outcomes[0].Detail)
			require.Contains(t, outcomes[0].Detail, test.expectedDetail)
		})
	}
}

func TestPartsOfAllUploadGroupsAreCheckedTogether(t *testing.T) {
	key := &routes.Key{Signer: objectid.NewSigner(cluster.Key{})}
	var owners []verifiedID
	var groupLinks, partLinks []metadata.CopyLink
	var parts []objectid.ID
	for index := range cluster.Sequence(3) {
		owner, part, group := newLinkedID(1, objectid.NamedMediaCode), newLinkedID(1, objectid.NamedMediaCode), protocol.NewUploadGroupID(5, 100+uint32(index))
		owner.Needle.Sequence, part.Needle = index, cluster.NeedleKey{Volume: 2, Sequence: index}
		owners, parts = append(owners, verifiedID{owner, &protocol.ObjectOutcome{State: protocol.ObjectErased}}), append(parts, part)
		groupLinks = append(groupLinks, metadata.CopyLink{Object: owner.Needle, CopyID: group.FormatUnsigned()})
		partLinks = append(partLinks, metadata.CopyLink{Object: protocol.GetUnusedPartGroup(group), CopyID: part.FormatUnsigned()})
	}
	var listingCount atomic.Int32
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (none protocol.LocateDeletedResponse, _ error) {
			if request.Needles.ToBitmap().Rank(uint32(len(parts))) != uint64(len(parts)) {
				return none, errors.New("the request lacks a part")
			}
			return none, nil
		})
		rpc.Handle(server, protocol.ListGroupLinks, func(_ context.Context, groups []cluster.NeedleKey) ([]metadata.CopyLink, error) {
			listingCount.Add(1)
			return slices.DeleteFunc(append(slices.Clone(partLinks), newInUseLink(parts[0])), func(link metadata.CopyLink) bool { return !slices.Contains(groups, link.Object) }), nil
		})
	})
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
	s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
	s.Objects.FindKey = func(cluster.VolumeID) (*routes.Key, error) { return key, nil }
	s.FindOpenUploads = func(context.Context, []objectid.ID) (none map[objectid.ID]names.Upload, _ error) { return none, nil }
	require.NoError(t, s.checkUploadGroups(t.Context(), owners, groupLinks))
	require.EqualValues(t, 3, listingCount.Load(), "the members in each site, and the confirmations")
	require.Equal(t, protocol.ObjectErased, owners[0].outcome.State)
	for index := 1; index < len(owners); index++ {
		require.Contains(t, owners[index].outcome.Detail, "erase "+key.Signer.Sign(parts[index]).String()+".")
	}
}
