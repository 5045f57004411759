package services

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const headerTestContentBytes = 100_000

func (c *testCluster) addReplicaOfImages(count int) *testNode {
	for range count {
		c.addRecord(headerTestContentBytes)
	}
	return c.addReplica(cluster.SiteA)
}

func (c *testCluster) requireAllHeaders(holder *testNode) {
	request := protocol.ReadHeadersRequest{
		Volume:  metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: testVolume, Salt: testSalt}, Sealed: true, FinalLength: cluster.Sequence(len(c.records))},
		Holders: []cluster.Endpoint{holder.endpoint}, Limit: 30,
	}
	sequence := 0
	for hasMore := true; hasMore; {
		response, err := rpc.Call(c.t.Context(), c.gateway, holder.endpoint, protocol.ReadHeaders, request)
		require.NoError(c.t, err)
		for _, header := range response.Headers {
			require.Equal(c.t, getKey(sequence), header.Key)
			sequence++
		}
		request.Start, hasMore = response.Next, response.More
	}
	require.Len(c.t, c.records, sequence)
}

func TestNeighbouringHeadersShareARead(t *testing.T) {
	c := newTestCluster(t)
	holder := c.addReplicaOfImages(40)
	// The disk queue splits a read into pieces by the speed that it measures, so adjacent pieces count once.
	var readCount, previousEnd atomic.Int64
	holder.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && previousEnd.Swap(operation.Offset+operation.Length) != operation.Offset {
			readCount.Add(1)
		}
		return nil
	})
	c.requireAllHeaders(holder)
	require.LessOrEqual(t, readCount.Load(), int64(8))
}

func TestBadSectorBetweenHeadersHidesNone(t *testing.T) {
	const badOffset = headerTestContentBytes * 3 / 2
	c := newTestCluster(t)
	holder := c.addReplicaOfImages(5)
	var failureCount atomic.Int64
	holder.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && operation.Offset <= badOffset && badOffset < operation.Offset+operation.Length {
			if failureCount.Add(1) == 1 {
				time.Sleep(source.HeaderPageDuration) // a disk retries a bad sector for seconds
			}
			return syscall.EIO
		}
		return nil
	})
	c.requireAllHeaders(holder)
	require.Positive(t, failureCount.Load())
}
