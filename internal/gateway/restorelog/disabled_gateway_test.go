package restorelog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestLogEndFollowsTheLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLogFixture(vfs.NewMemory())
		require.Zero(t, f.FindEndUnix())
		f.recordObjects(1)
		require.Equal(t, time.Now().Truncate(24*time.Hour).Add(24*time.Hour).Unix(), f.FindEndUnix())
	})
}
