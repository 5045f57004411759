package native

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/testing/waittest"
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
		f := newFixture(t, fixtureOptions{isStriped: true, configure: func(config *gateway.Config) { config.Reader.DegradedRead = reader.DegradedRemote }})
		f.stores[1].setQueueDelay(200 * time.Millisecond)
		f.remoteStore.setQueueDelay(remoteDelay)
		f.decodable.setQueueDelay(remoteDelay)
		f.requireContent(f.uploadObject(5000))
		require.EqualValues(t, remoteReadCount, f.remoteStore.diskReadCount.Load())
		require.EqualValues(t, 1-remoteReadCount, f.stores[1].diskReadCount.Load())
	}
}

func TestReadsInALongDiskQueueLeaveMemoryToOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.ReadMemory = gateway.MinReadMemory }})
	stored := f.uploadObject(400_000)
	f.stores[0].setQueueDelay(300 * time.Millisecond)
	f.remoteStore.setQueueDelay(time.Minute)
	f.stores[0].pause.setClosed(true)
	defer f.stores[0].pause.setClosed(false)
	var coldReads []*rawClient
	for range 40 {
		coldReads = append(coldReads, f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", stored.path))
	}
	waittest.WaitUntil(t, "every read waits for the disk or for memory", func() bool {
		return f.getUsed("image_read_memory")/len(stored.content)+f.getMetric("haystore_limiter_waiting", "image_read_memory") == len(coldReads)
	})
	f.stores[0].isCold.Store(false)
	f.requireContent(stored)
	f.stores[0].pause.setClosed(false)
	var responses sync.WaitGroup
	for _, client := range coldReads {
		responses.Go(func() { assert.Equal(t, http.StatusOK, client.readResponse().status) })
	}
	responses.Wait()
}
