package readiness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// conditions describes a site of sampleSize stores, in which volume i is on stores i and i+1.
type conditions struct {
	// Stores 0 up to silentCount never answer, and the others after latency.
	silentCount     int
	latency         time.Duration
	healthySites    []cluster.Site
	isBusy          bool
	unreadableShare float32
}

type ringRoutes struct{}

func newNode(site cluster.Site, index int) cluster.Node {
	return cluster.Node{URL: "http://gateway", Endpoint: cluster.Endpoint{Site: site, Address: fmt.Sprintf("%02d", index%sampleSize)}}
}

func (ringRoutes) LocateNeedle(key cluster.NeedleKey) routes.Location {
	newRecord := func(index int) *metadata.NodeRecord {
		return &metadata.NodeRecord{Node: newNode(cluster.SiteA, index), Health: cluster.Healthy}
	}
	return routes.Location{Holders: []*metadata.NodeRecord{newRecord(int(key.Volume)), newRecord(int(key.Volume) + 1)}}
}

func (ringRoutes) RefillSample(_ []cluster.VolumeID, size int) (sample []cluster.VolumeID) {
	for volume := range cluster.VolumeID(size) {
		sample = append(sample, volume)
	}
	return sample
}

func newMonitor(current *atomic.Pointer[conditions]) *Monitor {
	return &Monitor{
		Routes: ringRoutes{}, IsStarted: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		ListRemotePeers: func() []cluster.Node { return []cluster.Node{newNode(cluster.SiteB, 0)} },
		CheckLease: func(ctx context.Context, store cluster.Endpoint, _ cluster.NeedleKey) error {
			if wakeup.Sleep(ctx, current.Load().latency); store.Address < fmt.Sprintf("%02d", current.Load().silentCount) {
				<-ctx.Done()
			}
			return ctx.Err()
		},
		IsPeerHealthy: func(_ context.Context, peer cluster.Endpoint) bool {
			return slices.Contains(current.Load().healthySites, peer.Site)
		},
		CountBusyPeriods: func() uint64 {
			if current.Load().isBusy {
				return uint64(time.Now().UnixNano())
			}
			return 0
		},
	}
}

func TestWithdrawalNeedsAFaultAndAnAlternative(t *testing.T) {
	own, other := []cluster.Site{cluster.SiteA}, []cluster.Site{cluster.SiteB}
	const slow = 2 * slowLatency
	for name, scenario := range map[string]struct {
		conditions
		isReady bool
	}{
		"two dead stores":               {conditions{silentCount: 2, healthySites: other}, true},
		"isolated":                      {conditions{silentCount: sampleSize}, false},
		"partly returned site":          {conditions{silentCount: 8, healthySites: other}, false},
		"the same, with the other dark": {conditions{silentCount: 8}, true},
		"empty site":                    {conditions{unreadableShare: 1, healthySites: other}, false},
		"slow network of the gateway":   {conditions{latency: slow, healthySites: own}, false},
		"overloaded site":               {conditions{latency: slow, healthySites: other}, true},
		"overloaded gateway":            {conditions{latency: slow, healthySites: own, isBusy: true}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var current atomic.Pointer[conditions]
			current.Store(&conditions{})
			monitor := newMonitor(&current)
			go monitor.Run(t.Context())
			requireSteadyState := func(next conditions, isReady bool) {
				current.Store(&next)
				monitor.RecordHeartbeat(protocol.SiteCondition{UnreadableShare: next.unreadableShare})
				time.Sleep(3 * time.Second)
				for range 100 {
					require.Equal(t, isReady, monitor.GetReadProblem() == "", name)
					time.Sleep(330 * time.Millisecond)
				}
			}
			time.Sleep(time.Millisecond)
			requireSteadyState(scenario.conditions, scenario.isReady)
			// The stores return before the other site does, so that no round sees the old stores and the new site.
			if scenario.isReady {
				requireSteadyState(conditions{}, true)
			}
			requireSteadyState(conditions{unreadableShare: 0.15, healthySites: other}, scenario.isReady)
			requireSteadyState(conditions{}, true)
		})
	}
}

func TestHealthyGatewayProbesLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		var callCount atomic.Int64
		current.Store(&conditions{})
		monitor := newMonitor(&current)
		monitor.CheckLease = func(context.Context, cluster.Endpoint, cluster.NeedleKey) error {
			callCount.Add(1)
			return nil
		}
		go monitor.Run(t.Context())
		time.Sleep(100 * time.Second)
		require.InDelta(t, 200, callCount.Load(), 2*sampleSize)
	})
}

func TestWritesNeedTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		monitor.RecordHeartbeat(protocol.SiteCondition{UploadProblem: "full"})
		require.Equal(t, "full", monitor.GetWriteProblem())
		monitor.RecordHeartbeat(protocol.SiteCondition{})
		require.Empty(t, monitor.GetWriteProblem())
		time.Sleep(heartbeatTimeout + 1)
		require.NotEmpty(t, monitor.GetWriteProblem())
	})
}

func TestElectionDoesNotWithdrawAGatewayFromUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		monitor.RecordHeartbeat(protocol.SiteCondition{})
		for _, expected := range []string{"", "", "", "", "", "no leader"} {
			time.Sleep(time.Second)
			monitor.RecordHeartbeat(protocol.SiteCondition{UploadProblem: "no leader"})
			require.Equal(t, expected, monitor.GetWriteProblem())
		}
	})
}

func TestGatewayOfAnEmptySiteIsNeverReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		current.Store(&conditions{silentCount: sampleSize})
		monitor := newMonitor(&current)
		go monitor.Run(t.Context())
		monitor.AwaitFirstRound()
		require.NotEmpty(t, monitor.GetReadProblem())
	})
}

func TestNewGatewayOfAnIncompleteSubstituteAwaitsTheOtherSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[conditions]
		current.Store(&conditions{})
		monitor := newMonitor(&current)
		monitor.RecordHeartbeat(protocol.SiteCondition{IsIncomplete: true})
		go monitor.Run(t.Context())
		monitor.AwaitFirstRound()
		for range 5 {
			require.Contains(t, monitor.GetReadProblem(), "substitute")
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Second)
		require.Empty(t, monitor.GetReadProblem(), "no other gateway can take its reads")
	})
}
