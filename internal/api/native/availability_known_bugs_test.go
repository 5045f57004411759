package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestUnreadableEndOfAnObjectOfOneNeedleGetsAStatus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(12 << 20)
	for _, store := range f.fakeWriter.stores {
		store.flipByte(stored.id.Needle, 11<<20)
	}
	require.Equal(t, http.StatusServiceUnavailable, f.getObject(stored).status)
	for _, selected := range []string{"bytes=0-12000000", "bytes=5000000-"} {
		require.Equal(t, http.StatusServiceUnavailable, f.getObject(stored, "Range", selected).status, selected)
	}

	received, err := f.trySend(http.MethodGet, stored.path, nil, "Range", "bytes=0-")
	require.Less(t, len(received.body), len(stored.content))
	knownbug.ExpectFailure(t, "download-breaks-off-from-6-mib", func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, received.status)
	})
}
