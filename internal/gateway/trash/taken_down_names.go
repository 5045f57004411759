package trash

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
)

func getTakedownGroup(name string) cluster.NeedleKey {
	return metadata.NewTakedownGroupKey(uint64(protocol.HashTableKey([]byte(name))))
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
