package writer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
)

func (*fixture) LinkCopiesLater(context.Context, cluster.NeedleKey, ...objectid.ID) {
	panic("the fixture commits each discard, so no link is expected")
}

// stalledDeleter commits no discard, and records the links.
type stalledDeleter struct {
	Deleter
	copies map[cluster.NeedleKey][]objectid.ID
}

func (stalledDeleter) DiscardNeedlesDurably(context.Context, ...cluster.NeedleKey) bool { return false }

func (d stalledDeleter) LinkCopiesLater(_ context.Context, object cluster.NeedleKey, copies ...objectid.ID) {
	d.copies[object] = copies
}

func TestDuplicateWithoutACommittedTombstoneIsLinkedToItsObject(t *testing.T) {
	deleter := stalledDeleter{copies: map[cluster.NeedleKey][]objectid.ID{}}
	w := &Writer{options: Options{Deletion: deleter}}
	winner, loser := cluster.NeedleKey{Volume: 1}, cluster.NeedleKey{Volume: 2, Sequence: 7}
	w.discardDuplicates(t.Context(), needle.Header{Kind: needle.KindPart}, winner, []cluster.NeedleKey{loser})
	require.Empty(t, deleter.copies)
	w.discardDuplicates(t.Context(), needle.Header{MediaCode: 1, ObjectSize: 5, ObjectChecksum: 9}, winner, []cluster.NeedleKey{loser})
	require.Equal(t, []objectid.ID{{Needle: loser, MediaCode: 1, Size: 5, Checksum: 9}}, deleter.copies[winner])
}
