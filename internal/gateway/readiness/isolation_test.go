package readiness

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestOnlyLastingIsolationWithdrawsAGatewayFromUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		current.Store(&conditions{})
		monitor := newMonitor(&current)
		go monitor.Run(t.Context())
		checkAfter := func(silentCount int, duration time.Duration) error {
			current.Store(&conditions{silentCount: silentCount, healthySites: []cluster.Site{cluster.SiteB}})
			time.Sleep(duration)
			return monitor.CheckIsolation()
		}
		require.NoError(t, checkAfter(sampleSize/2, time.Minute))
		require.NoError(t, checkAfter(sampleSize, isolationTimeout/2))
		require.EqualError(t, checkAfter(sampleSize, isolationTimeout), isolationProblem)
		require.NoError(t, checkAfter(0, 3*probeInterval))
	})
}
