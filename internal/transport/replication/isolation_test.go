package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// healthyDisk is a second disk of each fakeStore, whose replicas confirm every record at once.
const healthyDisk cluster.DiskID = 1

type confirmingSink struct {
	observe protocol.AppendObserver
	records chan struct{}
}

func startConfirmingSink(ctx context.Context, observe protocol.AppendObserver) confirmingSink {
	sink := confirmingSink{observe, make(chan struct{}, 100)}
	go func() {
		for durableCount := cluster.Sequence(1); ; durableCount++ {
			select {
			case <-sink.records:
				sink.observe(durableCount, nil)
			case <-ctx.Done():
				return
			}
		}
	}()
	return sink
}

func (s confirmingSink) Append(records ...buffer.Ref) bool {
	for _, record := range records {
		record.Release()
		s.records <- struct{}{}
	}
	return true
}

func (confirmingSink) Close() {}

func TestStalledVolumeLeavesMemoryAtItsRelayAndStores(t *testing.T) {
	const clipBytes = 2 << 20
	f := newFixture(t, 32<<20) // 12 MiB for the clips of each role
	f.openLog(f.nodes[4])
	for range 12 {
		appendContent(f.log, clipBytes)
	}
	for _, store := range f.nodes[:4] {
		store.waitForRecords(2)
	}
	volume := f.log.Volume
	for index := range 4 {
		replica := &volume.WriteReplicas[index/2][index%2]
		replica.Disk, replica.Shard = healthyDisk, 1
	}
	healthy := NewLog(volume, 1<<40, wakeup.NewSignal(), f.openReplicas)
	defer healthy.Close()
	for range 12 {
		entry := appendContent(healthy, clipBytes)
		waittest.WaitUntil(t, "the healthy volume commits", func() bool { return isCommitted(entry) })
	}
	require.NoError(t, f.log.GetStatus().Failure, "the stalled volume still holds its memory")
}

// The writer cannot tell a relay without memory from a slow link, so it would not hedge the waiting records.
func TestRelayFailsTheLaggingReplicaThatHoldsItsMemory(t *testing.T) {
	f := newFixture(t, 32<<20)
	f.remoteThird = f.nodes[5]
	f.openLog(f.nodes[4])
	for range 12 {
		appendContent(f.log, 2<<20)
	}
	f.remoteThird.waitForRecords(1)
	waittest.WaitUntil(t, "the log has failed", func() bool {
		for _, store := range f.nodes[:4] {
			if count := store.receivedCount.Load(); count > 0 {
				store.syncRecords(cluster.Sequence(count))
			}
		}
		return f.log.GetStatus().Failure != nil
	})
	require.Equal(t, ReplicaSet{{}, {false, false, true}}, f.log.GetStatus().Failed)
}

func TestHungDisksBlockNoAppendToAnother(t *testing.T) {
	const diskCount, clipBytes = 12, memory.MaxRecordBytes
	synctest.Test(t, func(t *testing.T) {
		budget := memory.NewBudget(400<<20, nil)
		s := &server{Options: Options{Memory: budget}, diskMemoryLimit: 128 << 20, diskMemory: map[cluster.DiskID]memory.SizeClasses{}}
		var streams []*reservation
		for disk := range cluster.DiskID(diskCount) {
			streams = append(streams, &reservation{pools: s.getDiskMemory(disk)})
		}
		reservedBytes, healthy := budget.GetStatus().Used, streams[0]
		for _, hung := range streams[1:] {
			var err error
			for err == nil {
				err = hung.waitForMemory(t.Context(), 2<<20)
			}
			require.ErrorIs(t, err, limiter.ErrOverloaded, "the wait ends")
		}
		status := budget.GetStatus()
		require.True(t, status.Used <= status.Limit && status.Used > status.Limit-clipBytes, "%+v", status)

		require.NoError(t, healthy.waitForMemory(t.Context(), clipBytes))
		healthy.assignRecord(0, clipBytes)
		require.ErrorIs(t, healthy.waitForMemory(t.Context(), clipBytes), limiter.ErrOverloaded)
		time.AfterFunc(time.Second, func() { healthy.releaseBefore(1) })
		require.NoError(t, healthy.waitForMemory(t.Context(), clipBytes))
		for _, stream := range streams {
			stream.releaseAll()
		}
		require.Equal(t, reservedBytes, budget.GetStatus().Used)
	})
}

func TestReplicaWithoutARelayStaysOpenDuringALinkOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCutOff atomic.Bool
		store := &fakeStore{t: t}
		s := &server{Options: Options{Store: store, IsCutOff: isCutOff.Load}, replicas: map[cluster.ShardID]*replica{}}
		attached, err := s.newReplicaOpener(openRequest{IsRelayed: true})(t.Context(), func(cluster.Sequence, error) {})
		require.NoError(t, err)
		attached.close(false)
		isCutOff.Store(true)
		time.Sleep(time.Hour)
		isCutOff.Store(false)
		time.Sleep(reattachTimeout / 2)
		require.False(t, store.isClosed.Load())
		time.Sleep(reattachTimeout)
		require.True(t, store.isClosed.Load())
	})
}
