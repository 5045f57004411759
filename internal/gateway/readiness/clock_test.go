package readiness

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/routes"
)

func TestWrongClockWithdrawsAGatewayOnlyIfItsSiteHasHealthyOnes(t *testing.T) {
	for healthySite, expected := range map[cluster.Site]string{cluster.SiteA: ClockProblem, cluster.SiteB: ""} {
		synctest.Test(t, func(t *testing.T) {
			var current atomic.Pointer[conditions]
			var isClockWrong atomic.Bool
			current.Store(&conditions{healthySites: []cluster.Site{healthySite}})
			monitor := newMonitor(&current)
			monitor.Routes, monitor.IsClockWrong = storeOnlyRoutes{}, isClockWrong.Load
			go monitor.Run(t.Context())
			getProblems := func(isWrong bool) []string {
				isClockWrong.Store(isWrong)
				time.Sleep(4 * probeInterval)
				monitor.RecordHeartbeat(monitor.site)
				return []string{monitor.GetReadProblem(), monitor.GetWriteProblem()}
			}
			require.Equal(t, []string{expected, expected}, getProblems(true))
			require.Equal(t, []string{"", ""}, getProblems(false))
		})
	}
}

// storeOnlyRoutes has holders without gateways.
type storeOnlyRoutes struct{ ringRoutes }

func (r storeOnlyRoutes) LocateNeedle(key cluster.NeedleKey) routes.Location {
	location := r.ringRoutes.LocateNeedle(key)
	for _, holder := range location.Holders {
		holder.Node.URL = ""
	}
	return location
}
