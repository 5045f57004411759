package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// startDeferringLog returns the writer's own store and the other one of its site. Both have one record, which was slow to sync.
func startDeferringLog(t *testing.T) (f *fixture, own, other *fakeStore) {
	f = newFixture(t, 1<<30)
	f.defersOwnReplica = true
	f.openLog(f.nodes[4])
	own, other = f.nodes[0], f.nodes[1]
	entry := appendContent(f.log, 1)
	for _, store := range f.nodes[1:4] {
		store.waitForRecords(1)
	}
	time.Sleep(10 * slowSyncTime)
	require.Zero(t, own.receivedCount.Load())
	require.False(t, entry.GetStatus().Unconfirmed[cluster.SiteA][0], "the own store is not late")
	other.syncRecords(1)
	f.commitEntry(entry)
	return f, own, other
}

func TestOwnStoreGetsARecordOnlyAfterAnotherStore(t *testing.T) {
	f, own, other := startDeferringLog(t)
	// The other store may have taken the first record's confirmation before its arrival, and then needs one more slow sync.
	for count := cluster.Sequence(2); ; count++ {
		appendContent(f.log, 1)
		other.waitForRecords(count)
		if time.Sleep(10 * slowSyncTime); own.receivedCount.Load() == uint32(count) {
			return // without a confirmation of the other store
		}
		require.Less(t, count, cluster.Sequence(1000), "a slow store sends no receipt")
		other.syncRecords(count)
	}
}

func TestStoreWritesWhatItHasReceivedAfterTheWritersCrash(t *testing.T) {
	f, _, other := startDeferringLog(t)
	appendContent(f.log, 1)
	other.waitForRecords(2)
	f.log.replicas.(*connectedReplicas).local[0].stop(errDetached)
	waittest.WaitUntil(t, "the stream has ended", func() bool { return f.log.GetStatus().Failure != nil })
	time.Sleep(10 * slowSyncTime)
	require.False(t, other.isClosed.Load())
	other.syncRecords(2)
	waittest.WaitUntil(t, "the replica is closed", other.isClosed.Load)
}
