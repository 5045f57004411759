package trash

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func getTakedownGroup(name string) cluster.NeedleKey {
	return metadata.NewTakedownGroupKey(uint64(protocol.HashTableKey([]byte(name))))
}

// getEmptyTakedownGroup has the empty objects of name. They have no ID that a gateway can sign.
func getEmptyTakedownGroup(name string) cluster.NeedleKey { return getTakedownGroup("empty " + name) }

func newOutdatedName(tenant cluster.TenantID, name string) metadata.NameChange {
	return metadata.NameChange{Kinds: metadata.NameOutdated, Tenant: tenant, Name: []byte(strings.TrimPrefix(name, protocol.ObjectNamePrefix))}
}

// TakeDownEmptyObject hides the row of name that has id, a protocol.NewEmptyObjectID. pendingDetail is empty once both sites do.
func (s *Service) TakeDownEmptyObject(ctx context.Context, tenantName, name string, id objectid.ID) (pendingDetail string, _ error) {
	tenant, err := s.Tenants.FindTenant(tenantName)
	if err != nil { // must not keep the object readable
		tenant.ID = cluster.UnresolvedTenant
	}
	request := metadata.DeleteRequest{IsTakedown: true, Names: []metadata.NameChange{newOutdatedName(tenant.ID, name)}}
	links := []metadata.CopyLink{{Object: id.Needle, CopyID: id.FormatUnsigned()}, {Object: getEmptyTakedownGroup(name), CopyID: id.FormatUnsigned()}}
	response, err := rpc.CallDirectory(ctx, s.Directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{CopyLinks: links, Requests: []metadata.DeleteRequest{request}})
	if err != nil {
		return "", err
	}
	if s.Log.RecordCopyLinks(links); !response.IsInBothSites {
		return s.describeUnconfirmedTakedown(), nil
	}
	return "", nil
}

func (s *Service) describeUnconfirmedTakedown() string {
	return fmt.Sprintf("deleted in site %s; site %s has not confirmed it", s.Directory.Site, s.PeerDirectory.Site)
}

// ListTakenDownIDs returns the IDs that TakeDownBoundObjects has recorded in either site for each of names.
// The map has only the names with such an ID, or with a takedown of an empty object.
func (s *Service) ListTakenDownIDs(ctx context.Context, names []string) (map[string][]objectid.ID, error) {
	if len(names) == 0 {
		return nil, nil
	}
	if err := s.Link.CheckLink(); errors.Is(err, remotesite.ErrLinkDown) {
		return nil, err
	}
	var groups []cluster.NeedleKey
	for _, name := range names {
		groups = append(groups, getTakedownGroup(name), getEmptyTakedownGroup(name))
	}
	members, err := s.listCommittedMembers(ctx, groups)
	if err != nil {
		return nil, err
	}
	idsByName := map[string][]objectid.ID{}
	for _, name := range names {
		unsigned := members[getTakedownGroup(name)]
		if len(unsigned) == 0 && len(members[getEmptyTakedownGroup(name)]) == 0 {
			continue
		}
		if idsByName[name], err = s.SignIDs(unsigned); err != nil {
			return nil, err
		}
	}
	return idsByName, nil
}

// SignIDs completes the unsigned IDs of links.
func (s *Service) SignIDs(unsigned []objectid.ID) (ids []objectid.ID, _ error) {
	for _, id := range unsigned {
		signed, err := s.Objects.SignRecordedID(id.FormatUnsigned())
		if err != nil {
			return nil, err
		}
		ids = append(ids, signed)
	}
	return ids, nil
}
