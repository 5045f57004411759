package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/reader"
)

func (s *fakeStore) setQueueDelay(delay time.Duration) {
	s.isCold.Store(true)
	s.queueDelay.Store(int64(delay))
}

func TestReadGoesToTheReplicaWithTheShorterQueue(t *testing.T) {
	for name, delays := range map[string][2]time.Duration{
		"other replica is idle":      {26 * time.Millisecond, 13 * time.Millisecond},
		"other replica is less busy": {500 * time.Millisecond, 50 * time.Millisecond},
		"local disk is less busy":    {50 * time.Millisecond, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{holders: []int{0, 1}})
			for index, delay := range delays {
				f.stores[index].setQueueDelay(delay)
			}
			f.requireContent(f.uploadObject(5000))
			for index, delay := range delays {
				require.Equal(t, delay < delays[1-index], f.stores[index].diskReadCount.Load() == 1, "store %d", index)
			}
			require.Zero(t, f.remoteStore.diskReadCount.Load())
		})
	}
}

func TestDegradedReadUsesBusyDisksOnlyIfTheHolderIsDead(t *testing.T) {
	f := newFixture(t, fixtureOptions{isStriped: true})
	stored := f.uploadObject(5000)
	f.stores[1].setQueueDelay(time.Minute)
	f.remoteStore.setQueueDelay(1500 * time.Millisecond)
	f.decodable.setQueueDelay(1500 * time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, f.getObject(stored).status)
	require.Zero(t, f.remoteStore.diskReadCount.Load()+f.decodable.diskReadCount.Load())

	f.stores[1].stop()
	f.requireContent(stored)
}

func TestOverloadedHolderIsRelievedByIdleDisks(t *testing.T) {
	f := newFixture(t, fixtureOptions{isStriped: true})
	f.stores[1].setQueueDelay(time.Minute)
	f.remoteStore.setQueueDelay(time.Minute)
	f.requireContent(f.uploadObject(5000))
	require.EqualValues(t, 1, f.decodable.diskReadCount.Load())
}

func TestBusyFragmentHolderSharesReadsWithTheOtherSite(t *testing.T) {
	for remoteDelay, remoteReadCount := range map[time.Duration]int{10 * time.Millisecond: 1, 200 * time.Millisecond: 0} {
		f := newFixture(t, fixtureOptions{isStriped: true, configure: func(config *Config) { config.Reader.DegradedRead = reader.DegradedRemote }})
		f.stores[1].setQueueDelay(200 * time.Millisecond)
		f.remoteStore.setQueueDelay(remoteDelay)
		f.decodable.setQueueDelay(remoteDelay)
		f.requireContent(f.uploadObject(5000))
		require.EqualValues(t, remoteReadCount, f.remoteStore.diskReadCount.Load())
		require.EqualValues(t, 1-remoteReadCount, f.stores[1].diskReadCount.Load())
	}
}
