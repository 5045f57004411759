package trash

import (
	"context"
	"errors"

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
	linksByGroup := map[cluster.NeedleKey][]metadata.CopyLink{}
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		links, err := callDirectory(ctx, directory, protocol.ListGroupLinks, groups)
		if err != nil {
			return nil, err
		}
		for _, link := range links {
			linksByGroup[link.Object] = append(linksByGroup[link.Object], link)
		}
	}
	idsByName := map[string][]objectid.ID{}
	for index, name := range names {
		ids, err := parseCopyIDs(linksByGroup[groups[index]])
		for idIndex := 0; idIndex < len(ids) && err == nil; idIndex++ {
			ids[idIndex], err = s.Objects.SignRecordedID(ids[idIndex].FormatUnsigned())
		}
		if idsByName[name] = ids; err != nil {
			return nil, err
		}
	}
	return idsByName, nil
}
