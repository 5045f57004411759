package trash

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestLargeContentGroupIsParsedInLinearTime(t *testing.T) {
	links := make([]metadata.CopyLink, 200_000)
	for index := range links {
		links[index].CopyID = newLinkedID(cluster.Sequence(index), 1).FormatUnsigned()
	}
	startedAt := time.Now()
	ids, err := parseCopyIDs(slices.Concat(links, links)) // one list from each site
	require.NoError(t, err)
	require.Equal(t, len(links), len(ids))
	require.Less(t, time.Since(startedAt), 30*time.Second, "a quadratic search takes minutes")
}
