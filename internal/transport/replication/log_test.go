package replication

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

type discardingReplicas struct{}

func (discardingReplicas) SendRecord(record buffer.Ref) { record.Release() }
func (discardingReplicas) Close()                       {}

func newDetachedLog(maxBytes int64) *Log {
	return NewLog(cluster.Volume{ID: 1}, maxBytes, wakeup.NewSignal(), func(*Log) Replicas { return discardingReplicas{} })
}

func appendContent(log *Log, length int) *Entry {
	builder := needletest.NewRecordBuilder(needletest.GenerateContent(uint64(length), length), "")
	defer builder.Release()
	return log.Append(builder, wakeup.NewSignal())
}

func isCommitted(entry *Entry) bool { return !entry.GetStatus().CommittedAt.IsZero() }

func TestLogCommitsExactlyWhatAllFourStoresConfirmedBeforeItsEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := newDetachedLog(1 << 40)
		var entries []*Entry
		var counts [4]int
		hasEnded := false
		for range rapid.IntRange(0, 200).Draw(t, "steps") {
			replica, count := rapid.IntRange(0, 3).Draw(t, "replica"), len(entries)-rapid.IntRange(0, len(entries)).Draw(t, "lag")
			switch step := rapid.IntRange(0, 99).Draw(t, "step"); {
			case step == 50:
				log.RecordProgress(cluster.Site(replica/2), replica%2, cluster.Sequence(len(entries)), errors.New("injected failure"))
				hasEnded = true
			case step == 51:
				log.Close()
				hasEnded = true
			case step%5 == 0:
				entry := appendContent(log, 1)
				if require.Equal(t, hasEnded, entry == nil); entry != nil {
					entries = append(entries, entry)
				}
			case step%5 == 1:
				log.RecordDelivery(count)
			default:
				if log.RecordProgress(cluster.Site(replica/2), replica%2, cluster.Sequence(count), nil); !hasEnded {
					counts[replica] = max(counts[replica], count)
				}
			}
		}
		expected := min(counts[0], counts[1], counts[2], counts[3])
		require.EqualValues(t, expected, log.Close())
		for index, entry := range entries {
			require.Equal(t, index < expected, isCommitted(entry))
			require.Equal(t, index >= expected, entry.GetStatus().IsAborted)
		}
	})
}

func TestLogHasNoRoomBeyondItsLimits(t *testing.T) {
	small := newDetachedLog(10_000)
	require.NotNil(t, appendContent(small, 10_000))
	require.Nil(t, appendContent(small, 1))

	numerous := newDetachedLog(1 << 40)
	numerous.committedCount = cluster.MaxNeedleCount - 1
	require.True(t, numerous.GetStatus().IsNearlyFull)
	require.NotNil(t, appendContent(numerous, 1))
	require.True(t, numerous.GetStatus().IsFull)

	behind := newDetachedLog(1 << 40)
	require.NotNil(t, behind.addEntry(needle.Header{}, maxPendingBytes, nil))
	require.Nil(t, appendContent(behind, 1))
	for replica := range 4 {
		behind.RecordProgress(cluster.Site(replica/2), replica%2, 1, nil)
	}
	require.NotNil(t, appendContent(behind, 1))
}
