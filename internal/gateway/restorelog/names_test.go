package restorelog

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestNameLogIsPagedAndPrunedByAgeAndSize(t *testing.T) {
	log, firstDay := New(vfs.OS{}, t.TempDir(), slog.New(slog.DiscardHandler)), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	setDay := func(index int) { log.SetClock(func() time.Time { return firstDay.AddDate(0, 0, index) }) }
	for index, dayKeys := range []string{"ab", "c", "d"} {
		setDay(index)
		for _, key := range []byte(dayKeys) {
			rows := []protocol.TableRow{{Key: []byte{key}, Value: make([]byte, pageNameRowBytes)}}
			require.Eventually(t, func() bool { // a sync can exceed logSyncTimeout
				_, err := log.AppendNameRows(t.Context(), rows)
				return err == nil
			}, time.Minute, time.Millisecond)
		}
	}
	requireLog := func(expectedKeys string, expectedStartUnix int64) {
		t.Helper()
		request, hasKey := protocol.ListGatewayRecordsRequest{IsNameLog: true}, map[rune]bool{}
		request.BeforeUnixMilli = math.MaxInt64
		for hasMore := true; hasMore; hasMore = request.Cursor != "" {
			page, err := log.ReadRestorePage(request)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.NameRows), 1)
			require.Equal(t, expectedStartUnix, page.NameLogStartUnix)
			for _, row := range page.NameRows {
				hasKey[rune(row.Key[0])] = true
			}
			request.Cursor = page.Next
		}
		require.Len(t, hasKey, len(expectedKeys))
		for _, key := range expectedKeys {
			require.Contains(t, hasKey, key)
		}
	}
	setDay(7)
	require.NoError(t, log.pruneNameLog(maxNameLogBytes))
	requireLog("abcd", 0)
	setDay(8)
	require.NoError(t, log.pruneNameLog(maxNameLogBytes))
	requireLog("cd", firstDay.AddDate(0, 0, 1).Unix())
	require.NoError(t, log.pruneNameLog(pageNameRowBytes))
	requireLog("d", firstDay.AddDate(0, 0, 2).Unix())
}
