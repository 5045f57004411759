package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

const usualLatency = roundTrip + syncTime

func TestSealsCoverEveryAcknowledgedNeedleWhileStoresFail(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.volumeBytes = 100_000
		for index, node := range []string{"a1", "b0", "b2", "a0"} {
			time.AfterFunc(time.Duration(index+1)*time.Second, func() { f.setFault(storeFault{isFailing: index != 2, isPaused: index == 2}, node) })
		}
		outcomes := f.appendImages(1000, 7*time.Millisecond)
		f.stopWriter()

		f.mutex.Lock()
		defer f.mutex.Unlock()
		isIssued := map[cluster.NeedleKey]bool{}
		for _, o := range outcomes {
			require.NotContains(t, f.isDeleted, o.key)
			require.False(t, isIssued[o.key], "needle %s was issued twice", o.key)
			require.Less(t, o.key.Sequence, f.seals[o.key.Volume])
			isIssued[o.key] = true
		}
		require.Greater(t, len(f.seals), 8)
		for volume, count := range f.seals {
			for sequence := range count {
				key := cluster.NeedleKey{Volume: volume, Sequence: sequence}
				_, isDiscarded := f.isDeleted[key]
				require.True(t, f.holderMasks[key] == allHolders && isIssued[key] != isDiscarded, "needle %s", key)
			}
		}
	})
}

func TestFullVolumeHasItsSuccessorReady(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.volumeBytes = 200_000
		f.openBothVolumes()
		outcomes := f.appendImages(500, 20*time.Millisecond)
		require.Zero(t, countSlowerThan(outcomes, usualLatency))
		for _, o := range outcomes {
			require.NotEqual(t, cluster.VolumeID(2), o.key.Volume, "the spare is not needed")
		}
		f.runLocked(func() { require.GreaterOrEqual(t, len(f.seals), 2) })
	})
}

func TestPoolsHaveSeparateVolumesAndRelaysAndSealWhenIdle(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		require.Equal(t, cluster.VolumeID(3), f.appendDurably(2<<20).Volume)
		time.Sleep(29 * time.Minute)
		f.assertVolumeCounts(4, 0)
		for index, expected := range []int{0, 1, 1, 0} {
			require.Equal(t, expected, f.routes[index].RelayIndex)
		}
		require.Equal(t, "relay1", f.requests[2].RemoteNode)
		time.Sleep(2 * time.Minute)
		f.assertVolumeCounts(4, 4)
		f.runLocked(func() { require.Equal(t, 4, f.prepareCount, "only an allocation dials the relays") })
		f.appendDurably(1)
	})
}

func TestFailedStoreIsAvoided(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isFailing: true}, "a0")
		require.Zero(t, countSlowerThan(f.appendImages(1000, 20*time.Millisecond), 2*usualLatency))
		f.assertVolumeCounts(3, 1)
	})
}

func TestNewVolumeAvoidsImpairedPeersAndForgetsOldFailures(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.options.Peers.DisableHistory = false
		f.setFault(storeFault{isFailing: true}, "a0")
		f.openBothVolumes()
		time.Sleep(time.Hour)
		f.options.Peers.RecordStatus(&cluster.Node{Name: "b0", Endpoint: cluster.Endpoint{Site: cluster.SiteB, Address: "b0"}}, peerstats.Slow)
		f.runLocked(func() { f.requests = nil })
		f.appendDurably(1)
		f.runLocked(func() { require.Equal(t, [2][]string{nil, {"b0"}}, f.requests[0].Avoid) })
	})
}

// journal/decisions/directory/allocation-storm.md
func TestNoVolumeIsAllocatedDuringAnOutage(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "*")
		time.AfterFunc(stallTimeout, func() { f.runLocked(func() { f.outage = errors.New("link is down"); close(f.outageBegan) }) })
		_, err := f.tryAppend(1)
		require.Error(t, err)
		time.Sleep(time.Minute)
		f.assertVolumeCounts(2, 0)
	})
}

// journal/decisions/directory/allocation-storm.md
func TestFailingAllocationsBackOff(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"directory": func(f *fixture) { f.directoryErr = errors.New("injected failure") },
		"stores":    func(f *fixture) { f.setFault(storeFault{isFailing: true}, "*") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				injectFault(f)
				start := time.Now()
				_, err := f.tryAppend(1)
				require.ErrorContains(t, err, "injected failure")
				require.Less(t, time.Since(start), 2*volumeWaitTimeout)
				time.Sleep(time.Minute)
				f.runLocked(func() { require.Less(t, len(f.requests), 40) })
			})
		})
	}
}

func TestOutageRefusesAppendsAndSuspendsVolumes(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		outage := errors.New("link is down")
		time.AfterFunc(roundTrip/2, func() { f.runLocked(func() { f.outage = outage; close(f.outageBegan) }) })
		for range 2 { // one in flight, one new
			_, err := f.tryAppend(1)
			require.ErrorIs(t, err, outage)
		}
		time.Sleep(10 * time.Minute)
		f.runLocked(func() { f.outage, f.outageBegan = nil, make(chan struct{}) })
		f.appendImages(10, time.Second)
		f.assertVolumeCounts(2, 0)
	})
}

// journal/decisions/gateway/admission-control.md: on a saturated link, hedges doubled the traffic and 199 volumes were abandoned.
func TestSlowLinkCausesNoHedgeTimeoutOrVolume(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.transferTime, f.recordCount = 20*time.Second, 0 })
		f.appendImages(10, 0)
		f.assertVolumeCounts(2, 0)
		require.Equal(t, 10, f.recordCount)
	})
}

func TestAppendWaitsWhileTheVolumesBacklogDrains(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.transferTime = 10 * time.Second
		finished := make(chan cluster.NeedleKey)
		for range 9 {
			go func() { finished <- f.appendDurably(16 << 20) }()
		}
		time.Sleep(time.Second)
		f.runLocked(func() { require.Equal(t, 8, f.recordCount) })
		for range 9 {
			<-finished
		}
		f.assertVolumeCounts(4, 0) // two are for images
	})
}

func TestAppendTimesOutWithoutProgress(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "*")
		time.AfterFunc(progressTimeout/2, func() { f.runLocked(func() { assert.Len(t, f.routes, maxVolumesPerPool) }) })
		start := time.Now()
		_, err := f.tryAppend(1)
		require.Error(t, err)
		require.InDelta(t, 2*progressTimeout, time.Since(start), float64(progressTimeout))
	})
}

func TestAppendTimesOutIfNoRelayTakesIt(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.transferTime, f.isLinkStuck = 2*progressTimeout, true
		_, err := f.tryAppend(1)
		require.Same(t, errAppendTimeout, err)
	})
}

func TestQueueDelayCoversVolumesWithoutRoom(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.volumeBytes = 1
		time.AfterFunc(3*roundTrip, func() { f.runLocked(func() { f.directoryErr = errors.New("injected failure") }) })
		f.setFault(storeFault{extraDelay: 10 * time.Second}, "*")
		time.AfterFunc(4*time.Second, func() { assert.Greater(t, f.GetQueueDelay(1), 3*time.Second) })
		f.appendDurably(1)
	})
}
