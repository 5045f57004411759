package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// A holder counts reads by their offset, so only those of the media type make such a clip hot.
func TestReadsOfTheMediaTypeAndOfRangesShareOneCacheEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{1}})
	stored, holder := f.uploadObject(12_000_000, "Content-Disposition", "inline"), f.stores[1]
	holder.isHot.Store(true)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodHead, stored.path, nil).status)
	holder.isHot.Store(false)
	initialCount := holder.diskReadCount.Load()
	const rangeCount = 20
	for index := range rangeCount {
		f.requireRange(stored, index*100_000, index*100_000+1000)
		require.Equal(t, "inline", f.sendRequest(http.MethodHead, stored.path, nil).header.Get("Content-Disposition"))
	}
	require.Less(t, holder.diskReadCount.Load()-initialCount, int64(rangeCount/2))
}
