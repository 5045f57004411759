package trash

import (
	"context"
	"errors"
	"fmt"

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

// TakeDownEmptyObject hides the row that has id, a protocol.NewEmptyObjectID. pendingDetail is empty once both sites do.
func (s *Service) TakeDownEmptyObject(ctx context.Context, id objectid.ID) (pendingDetail string, _ error) {
	links := []metadata.CopyLink{{Object: id.Needle, CopyID: id.FormatUnsigned()}}
	response, err := rpc.CallDirectory(ctx, s.Directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{CopyLinks: links})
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
func (s *Service) ListTakenDownIDs(ctx context.Context, names []string) (map[string][]objectid.ID, error) {
	if len(names) == 0 {
		return nil, nil
	}
	if err := s.Link.CheckLink(); errors.Is(err, remotesite.ErrLinkDown) {
		return nil, err
	}
	var groups []cluster.NeedleKey
	for _, name := range names {
		groups = append(groups, getTakedownGroup(name))
	}
	members, err := s.listCommittedMembers(ctx, groups)
	if err != nil {
		return nil, err
	}
	idsByName := map[string][]objectid.ID{}
	for index, name := range names {
		if idsByName[name], err = s.SignIDs(members[groups[index]]); err != nil {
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
