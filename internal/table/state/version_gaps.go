package state

import (
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// A group that restarts may be on old disks. If its peer is too, the versions between its last row and its new epoch may
// be those of lost writes. Meta.TrimmedVersion does not cover such a gap, so a merge keeps them if their disks return.

const (
	maxVersionGapCount = 8
	// minVersionGap is 0.1 s of the wall time. Refusals and reordered pushes leave smaller gaps.
	minVersionGap = 100_000
)

// openVersionGap replaces the gaps above Meta.RowVersion.
func (t *transaction) openVersionGap() {
	gaps := slices.DeleteFunc(slices.Clone(t.meta.VersionGaps), func(gap protocol.VersionGap) bool { return gap.End > t.meta.RowVersion })
	t.setVersionGaps(append(gaps, protocol.VersionGap{Start: t.meta.RowVersion + 1, End: t.meta.Version + 1}))
}

// splitVersionGap removes version from the gaps. During a merge, they have to last until the last page.
func (t *transaction) splitVersionGap(version uint64) {
	gaps := t.meta.VersionGaps
	if index := gaps.FindVersion(version); index >= 0 && t.meta.IsMerged() {
		parts := protocol.VersionGaps{{Start: gaps[index].Start, End: version}, {Start: version + 1, End: gaps[index].End}}
		t.setVersionGaps(slices.Concat(gaps[:index], parts, gaps[index+1:]))
	}
}

// setVersionGaps modifies gaps, which must not be those of a Meta.
func (t *transaction) setVersionGaps(gaps protocol.VersionGaps) {
	gaps = slices.DeleteFunc(gaps, func(gap protocol.VersionGap) bool { return gap.End < gap.Start+minVersionGap })
	t.meta.VersionGaps = gaps[max(len(gaps)-maxVersionGapCount, 0):]
}
