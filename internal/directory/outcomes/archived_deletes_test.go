package outcomes

import (
	"context"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/deletehistory"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// singleArchive is a store whose every object has content.
type singleArchive struct {
	deletehistory.ObjectStore
	content []byte
}

func (s singleArchive) ReadObject(context.Context, string) ([]byte, error) { return s.content, nil }

func TestArchivedDeleteOfAWinnerDiscardsItsDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(1, keyedOrigin, 0)
		f.sendReport(2, metadata.UploadOrigin{}, 1)
		require.NoError(t, f.recorder.findWinners(t.Context()))
		clientDelete := state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)})
		clientDelete.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, objectid.FromHeader(f.getHeader(1)))}}
		f.local.MustApply(clientDelete)

		records, _, err := f.local.ReadHistoryPage(state.MakeHistoryKey(0), 1<<20)
		require.NoError(t, err)
		content, err := cbor.Marshal(metadata.ArchivedHistory{Records: records})
		require.NoError(t, err)
		f.recorder.Archives = &deletehistory.Archives{Store: singleArchive{content: content}}
		f.local.MustApply(state.ArchiveHistory{Archive: metadata.HistoryArchive{FirstSequence: 1, EndSequence: 2, LatestUnixMilli: records[0].LatestUnixMilli}})

		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		require.True(t, tombstones.Contains(0))
	})
}
