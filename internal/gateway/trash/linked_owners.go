package trash

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// linkedOwners maps each requested object whose own needle is erased to the requested objects of which it is a copy. These
// share its outcome, so that a chain of links is followed once and not for each of its objects.
type linkedOwners map[cluster.NeedleKey][]cluster.NeedleKey

func newLinkedOwners(verified []verifiedID) linkedOwners {
	owners := linkedOwners{}
	for _, id := range verified {
		if id.outcome.State == protocol.ObjectErased {
			owners[id.Needle] = nil
		}
	}
	return owners
}

// tryAddLink reports whether link names another of the objects.
func (o linkedOwners) tryAddLink(link metadata.CopyLink) bool {
	id, err := objectid.Parse(link.CopyID)
	if _, isRequested := o[id.Needle]; err != nil || !isRequested || id.Needle == link.Object {
		return false
	}
	o[id.Needle] = append(o[id.Needle], link.Object)
	return true
}

// propagatePending makes each object pending that has a pending one as a direct or indirect copy.
func (o linkedOwners) propagatePending(verified []verifiedID) {
	idsByNeedle, pending := map[cluster.NeedleKey][]verifiedID{}, []verifiedID(nil)
	for _, id := range verified {
		if idsByNeedle[id.Needle] = append(idsByNeedle[id.Needle], id); id.outcome.State == protocol.ObjectPending {
			pending = append(pending, id)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		for _, needle := range o[pending[0].Needle] {
			for _, owner := range idsByNeedle[needle] {
				if owner.outcome.State == protocol.ObjectErased {
					owner.markPending("%s", pending[0].outcome.Detail)
					pending = append(pending, owner)
				}
			}
		}
	}
}
