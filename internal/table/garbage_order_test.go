package table_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestGarbageIsCollectedInTheOrderOfItsWritesWhateverTheClock(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Second
		var clockOffset atomic.Int64
		f.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		base := f.restartWithGarbageDelay(delay)
		f.writeInSiteA(base, newBinding("key", newPartID(1)))
		clockOffset.Store(int64(60 * 24 * time.Hour))
		f.writeInSiteA(base, newBinding("key", newPartID(2)))
		clockOffset.Store(0)
		time.Sleep(2 * delay)
		f.writeInSiteA(base, newBinding("key", newPartID(3)))
		require.Equal(t, []objectid.ID{newPartID(1)}, f.collectGarbage(nil))
	})
}

// After a rollback, the release of version 4 would queue its rows before any with a larger key.
func TestGarbageIsKeyedByMillisecondsAtClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 20 * time.Second
		pair := tabletest.StartPairAtVersion(t, rpctest.NewMemoryCluster(t), protocol.AllHashRanges, 1, cluster.Version4)
		f := &fixture{Pair: pair, t: t, directories: pair.NewDirectoryClients(cluster.SiteA)}
		base := f.restartWithGarbageDelay(delay)
		f.writeInSiteA(base, newBinding("key", newPartID(1)))
		f.writeInSiteA(base, newBinding("key", newPartID(2)))
		writtenAt := time.Now()
		time.Sleep(2 * delay)
		rows, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.TakeGarbage, protocol.Empty{})
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.InDelta(t, writtenAt.UnixMilli(), binary.BigEndian.Uint64(rows[0].Key[2:]), 1000)
	})
}
