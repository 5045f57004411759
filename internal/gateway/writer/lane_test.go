package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle/needletest"
	"github.com/mipic/haystore/internal/peerstats"
	"github.com/mipic/haystore/internal/wakeup"
)

var testStart = time.Unix(1_000_000, 0)

// newTestLane returns a lane whose volumes have no sinks. Each has two local stores and then two remote ones.
func newTestLane(volumeStores ...[4]string) *lane {
	l := New(Options{IsOverloaded: func() bool { return false }}).clips
	for index, stores := range volumeStores {
		volume := &openVolume{Volume: cluster.Volume{ID: cluster.VolumeID(index + 1)}, maxBytes: 1 << 30}
		for position, node := range stores {
			volume.Originals[position/2][position%2].Node = node
		}
		l.volumes = append(l.volumes, volume)
	}
	return l
}

// beginUpload returns a function that advances the upload, and returns the volumes of its attempts.
func beginUpload(t *testing.T, l *lane, start time.Time) func(now time.Time) []cluster.VolumeID {
	u := &upload{draft: needletest.NewDraft([]byte("content"), ""), started: start, changed: wakeup.NewSignal()}
	t.Cleanup(u.draft.Release)
	return func(now time.Time) (volumes []cluster.VolumeID) {
		_, err := l.advanceUpload(u, now)
		require.NoError(t, err)
		for _, a := range u.attempts {
			volumes = append(volumes, a.volume.ID)
		}
		return volumes
	}
}

func TestFirstAppendAfterAPenaltyIsHedgedAtOnce(t *testing.T) {
	for lossCount, expected := range [][]cluster.VolumeID{{1}, {1, 2}} {
		l := newTestLane([4]string{"a0", "a1", "b0", "b1"}, [4]string{"a2", "a3", "b2", "b3"})
		if lossCount > 0 {
			l.volumes[0].addPenalty(testStart.Add(-2 * basePenalty))
		}
		advanceUpload := beginUpload(t, l, testStart)
		advanceUpload(testStart)
		require.Equal(t, expected, advanceUpload(testStart))
	}
}

func TestHedgeAvoidsTheReplicaThatIsLate(t *testing.T) {
	l := newTestLane([4]string{"a0", "a1", "b0", "b1"}, [4]string{"a2", "a3", "b1", "b2"}, [4]string{"a0", "a1", "b0", "b3"})
	advanceUpload := beginUpload(t, l, testStart)
	advanceUpload(testStart)
	l.volumes[0].durableCounts = [2][cluster.ReplicasPerSite]cluster.Sequence{{1, 1}, {1, 0}}
	require.Equal(t, []cluster.VolumeID{1, 3}, advanceUpload(testStart.Add(3*initialLatency)))
}

func TestSpareAvoidsThePrimaryBeforeStoresThatWereSlowEarlier(t *testing.T) {
	l := newTestLane([4]string{"a0", "a1", "b0", "b1"})
	l.avoided[cluster.SiteB] = map[string]time.Time{"b2": testStart.Add(-time.Second), "b3": testStart}
	request, _ := l.planAllocationLocked(testStart)
	require.Equal(t, []string{"b3", "b0", "b1", "b2"}, request.Avoid[cluster.SiteB])
}

func TestHedgeThatLosesDelaysLaterHedgesForAWhile(t *testing.T) {
	l := newTestLane([4]string{"a0", "a1", "b0", "b1"}, [4]string{"a2", "a3", "b2", "b3"})
	l.options.Peers = &peerstats.Recorder{}
	advanceUpload := beginUpload(t, l, testStart)
	advanceUpload(testStart)
	require.Len(t, advanceUpload(testStart.Add(2*initialLatency)), 2)
	first := l.volumes[0].pending[0]
	l.completeAttemptLocked(first, testStart.Add(3*initialLatency))

	control := newHedgePolicy()
	control.raiseReference(first.upload.latency)
	control.recordLatency(first.upload.latency)
	require.Equal(t, control.getDelay(0)+backoffStep, l.hedging.getDelay(0))
	for range 3 * backoffDecayCount {
		control.recordLatency(initialLatency)
		l.hedging.recordLatency(initialLatency)
	}
	require.Less(t, l.hedging.getDelay(0), control.getDelay(0)+backoffStep/10)
}

func TestLateStoreThatAllVolumesShareGetsAnotherSpare(t *testing.T) {
	l := newTestLane([4]string{"a0", "a1", "b0", "b1"}, [4]string{"a2", "a3", "b1", "b2"})
	l.volumes[1].isSpare = true
	advanceUpload := beginUpload(t, l, testStart)
	advanceUpload(testStart)
	l.volumes[0].durableCounts = [2][cluster.ReplicasPerSite]cluster.Sequence{{1, 1}, {1, 0}}
	_, isNeeded := l.planAllocationLocked(testStart)
	require.False(t, isNeeded)

	now := l.volumes[0].pending[0].due.Add(minUnhedgedTime)
	require.Equal(t, []cluster.VolumeID{1}, advanceUpload(now))
	request, isNeeded := l.planAllocationLocked(now)
	require.True(t, isNeeded && request.Spare)
	require.Equal(t, "b1", request.Avoid[cluster.SiteB][0])
}
