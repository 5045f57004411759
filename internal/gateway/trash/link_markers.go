package trash

import (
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

// checkMarkers makes owner pending if members has a marker. It discards that, so that the directories remove its record
// 21 days after its volume's seal. The volumes of the chunks have expired by then.
func (s *Service) checkMarkers(owner verifiedID, members []objectid.ID) {
	for _, member := range members {
		if member.Size == 0 { // the group may also be that of some content
			owner.markPending("its resumable upload completed without a directory, and its chunks are not linked yet: try again. "+
				"If that gateway has stopped since, wait until 21 days after the seal of volume %s", member.Needle.Volume)
			s.Objects.Deletion.DiscardNeedles(member.Needle)
		}
	}
}
