package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

func TestFullSiteIsReportedAtOnceUntilSpaceIsFree(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.directoryErr = errcode.ErrSiteFull })
		for range 20 {
			start := time.Now()
			_, err := f.tryAppend(1)
			require.Equal(t, errcode.SiteFull, errcode.GetCode(err))
			require.Less(t, time.Since(start), maintenanceInterval)
			time.Sleep(300 * time.Millisecond)
		}
		f.runLocked(func() { f.directoryErr = nil })
		time.Sleep(maintenanceInterval)
		_, err := f.tryAppend(1)
		require.NoError(t, err)
	})
}
