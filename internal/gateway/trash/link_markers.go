package trash

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// listUnlinkedMarkerGroups returns, for each of owners, the marker groups of those that have no last link among itself and
// its whole copies, such as the original of a recovery. links must have been read before the groups' members.
func listUnlinkedMarkerGroups(owners []verifiedID, links []metadata.CopyLink) map[cluster.NeedleKey][]cluster.NeedleKey {
	isLinked, copies := map[cluster.NeedleKey]bool{}, map[cluster.NeedleKey][]objectid.ID{}
	for _, link := range links {
		if id, err := objectid.Parse(link.CopyID); err == nil {
			isLinked[id.Needle], copies[link.Object] = true, append(copies[link.Object], id)
		}
	}
	groups := map[cluster.NeedleKey][]cluster.NeedleKey{}
	for _, owner := range owners {
		for _, id := range append(copies[owner.Needle], owner.ID) {
			if id.Size == owner.Size && !isLinked[objects.NewLastLinkID(id.Needle).Needle] {
				groups[owner.Needle] = append(groups[owner.Needle], objects.GetMarkerGroup(id.Needle))
			}
		}
	}
	return groups
}

// checkMarkers makes owner pending if members, those of group, has a marker. It commits the marker's links, since their
// gateway may have stopped. The directories remove the record of a deleted marker 21 days after its volume's seal. The
// volumes of the chunks have expired by then.
func (s *Service) checkMarkers(ctx context.Context, owner verifiedID, group cluster.NeedleKey, members []objectid.ID) {
	markers := slices.DeleteFunc(slices.Clone(members), func(id objectid.ID) bool { return getContentGroup(id) == group || id.Tenant != owner.Tenant })
	if len(markers) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	const detail = "its resumable upload completed without a directory, and its chunks are not linked yet: "
	if isCommitted, err := s.Objects.CommitMarkedLinks(ctx, group, markers); err != nil {
		owner.markPending(detail+"%v", err)
	} else if isCommitted {
		owner.markPending("the chunks of its resumable upload were linked during this check: try again")
	} else {
		owner.markPending(detail+"try again. If that gateway has stopped since, wait until 21 days after the seal of volume %s", markers[0].Needle.Volume)
	}
}
