package deletehistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestHistoryOutlastsTheTrash(t *testing.T) {
	f := newFeedFixture(t)
	f.deleteObjects(0, 100, 0)
	f.trimHistory(0, 1000)
	summary, err := f.sites[0].GetHistorySummary()
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "history-ends-before-trash", func(t require.TestingT) { require.Less(t, summary.StartUnixMilli, f.sites[0].Now.UnixMilli()) })
}
