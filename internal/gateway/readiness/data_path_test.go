package readiness

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestFailedVolumeStartsLargePingsUntilTwoStoresAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		var failedVolumeCount, pingCount atomic.Uint64
		var isRepaired atomic.Bool
		current.Store(&conditions{})
		monitor := newMonitor(&current)
		monitor.Endpoint, monitor.UsesOwnStore = newNode(cluster.SiteA, 1).Endpoint, func() bool { return false } // it is drained
		monitor.CountFailedVolumes = failedVolumeCount.Load
		monitor.SendLargePing = func(ctx context.Context, store cluster.Endpoint) error {
			if pingCount.Add(1); !isRepaired.Load() && store != newNode(cluster.SiteA, 0).Endpoint {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		go monitor.Run(t.Context())
		failedVolumeCount.Add(1)
		time.Sleep(2 * isolationTimeout)
		require.EqualError(t, monitor.CheckIsolation(), dataPathProblem)
		require.Empty(t, monitor.GetReadProblem())

		current.Store(&conditions{isBusy: true})
		time.Sleep(isolationTimeout)
		require.EqualError(t, monitor.CheckIsolation(), dataPathProblem, "a busy period ended the withdrawal")
		current.Store(&conditions{})

		isRepaired.Store(true)
		time.Sleep(2 * largePingTimeout)
		require.NoError(t, monitor.CheckIsolation())
		pingCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, pingCount.Load())
	})
}
