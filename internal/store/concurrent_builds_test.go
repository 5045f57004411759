package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestBuildLeavesTheReserveFreeOnAFileSystemThatHasJustShrunk(t *testing.T) {
	f := newFixture(t, "/disk")
	f.memory.SetCapacity(100 << 20)
	f.options.Config.ReserveFraction = 0.5
	f.startStore()
	f.waitUntilReady()
	f.memory.SetCapacity(6 << 20)
	_, err := f.BeginBuild(t.Context(), f.ListDisks()[0].ID, cluster.ShardInfo{Volume: 1, Shard: 1}, 4<<20, nil)
	require.Equal(t, errcode.NoSpace, errcode.GetCode(err))
}

func TestConcurrentBuildsLeaveTheReserveFree(t *testing.T) {
	const shardBytes = 4 << 20
	f := newFixture(t, "/disk")
	f.memory.SetCapacity(12 << 20)
	f.options.Config.ReserveFraction = 0.5
	f.startStore()
	f.waitUntilReady()
	beginBuild := func(id cluster.VolumeID) (*Build, error) {
		return f.BeginBuild(t.Context(), f.ListDisks()[0].ID, cluster.ShardInfo{Volume: id, Shard: cluster.ShardID(id)}, shardBytes, nil)
	}
	isAllocating, mayAllocate := make(chan struct{}), make(chan struct{})
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpAllocate && !isClosed(isAllocating) {
			close(isAllocating)
			<-mayAllocate
		}
		return nil
	})
	var first *Build
	var starting sync.WaitGroup
	starting.Go(func() {
		var err error
		first, err = beginBuild(1)
		assert.NoError(t, err)
	})
	<-isAllocating
	_, err := beginBuild(2)
	close(mayAllocate)
	starting.Wait()
	require.Equal(t, errcode.NoSpace, errcode.GetCode(err))
	require.EqualValues(t, shardBytes, f.getDiskReport().BuildBytes)

	require.NoError(t, first.Abort())
	require.Zero(t, f.getDiskReport().BuildBytes)
	require.Greater(t, f.getDiskReport().FreeBytes, int64(shardBytes))
}
