package lease

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestMarksDoNotEnlargeThePageTable(t *testing.T) {
	const firstMark = uint32(cluster.EraseMark)
	var set tombstoneSet
	set.addBitmap(roaring.BitmapOf(7, firstMark+7))
	set.addBitmap(roaring.BitmapOf(firstMark))
	require.Equal(t, []uint32{7, firstMark, firstMark + 7}, set.getBitmap().ToArray())
	require.True(t, set.contains(cluster.Sequence(cluster.EraseMark)+7))
	require.False(t, set.contains(cluster.Sequence(cluster.EraseMark)+1))
	require.Len(t, *set.pages.Load(), 1)
}
