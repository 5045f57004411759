package registerlayout

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// RedateMembers returns a revision that dates at now each end of a member that is too far ahead to be a time, or
// layout if there is none.
func RedateMembers(layout *metadata.RegisterLayout, now time.Time) *metadata.RegisterLayout {
	isMisdated := func(member metadata.RegisterMember) bool {
		return member.RedatedUnixMilli == 0 && int64(member.EndEpoch) > now.Add(metadata.MaxEpochLead).UnixMilli()
	}
	if layout == nil || !slices.ContainsFunc(layout.Members, isMisdated) {
		return layout
	}
	next := *layout
	next.Revision, next.Members = layout.Revision+1, slices.Clone(layout.Members)
	for index, member := range next.Members {
		if isMisdated(member) {
			next.Members[index].RedatedUnixMilli = uint64(max(now.UnixMilli(), 1))
		}
	}
	return &next
}
