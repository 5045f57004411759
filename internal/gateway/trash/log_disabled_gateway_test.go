package trash

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDisabledGatewayReportsOnlyEntriesInTheTimeRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLogFixture(vfs.NewMemory())
		getProblem := func(since time.Time) string {
			response, err := f.ReportUnsignedDeletes(t.Context(), protocol.ListDeletesRequest{SinceUnixMilli: since.UnixMilli(), BeforeUnixMilli: math.MaxInt64})
			require.NoError(t, err)
			return response.Problem
		}
		require.Empty(t, getProblem(time.Unix(0, 0)))
		require.NoError(t, f.recordObjects(1))
		require.Contains(t, getProblem(time.Unix(0, 0)), "enable_gateway")
		require.Empty(t, getProblem(time.Now().Add(time.Second)))
	})
}

func TestLogEndFollowsTheLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLogFixture(vfs.NewMemory())
		require.Zero(t, f.FindEndUnix())
		require.NoError(t, f.recordObjects(1))
		require.Equal(t, time.Now().Truncate(24*time.Hour).Add(24*time.Hour).Unix(), f.FindEndUnix())
	})
}
