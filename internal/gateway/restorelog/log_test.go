package restorelog

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestLogIsPagedFilteredAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		log, start := New(vfs.OS{}, t.TempDir(), slog.New(slog.DiscardHandler)), time.Now()
		ids := make([]objectid.ID, pageLineCount+1)
		for index := range ids {
			ids[index] = objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(index)}, MediaCode: 1}
		}
		recordDeletes := func(token string, ids []objectid.ID) {
			require.NoError(t, log.RecordDeletes(Entry{Time: time.Now(), TokenName: token}, ids))
			time.Sleep(day)
		}
		listDeletes := func(token string, end time.Time) (listed []objectid.ID) {
			request := protocol.ListDeletesRequest{SinceUnixMilli: start.UnixMilli(), BeforeUnixMilli: end.UnixMilli(), TokenName: token}
			for {
				page, next, err := log.ListDeletes(request)
				require.NoError(t, err)
				if listed, request.Cursor = append(listed, page...), next; next == "" {
					return listed
				}
			}
		}
		recordDeletes("job", ids)
		recordDeletes("app", ids[:1])
		recordDeletes("job", ids[:2])
		require.Len(t, listDeletes("", time.Now()), len(ids)+3)
		require.Equal(t, ids, listDeletes("job", start.Add(2*day)))

		time.Sleep(logRetention)
		recordDeletes("app", ids[:1])
		require.Len(t, listDeletes("", time.Now()), 3)
	})
}
