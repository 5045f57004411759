package directory_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const slowSyncDuration = 200 * time.Millisecond

// startSlowSite stops one member of three, so that each commit waits for a follower whose syncs take slowSyncDuration.
func startSlowSite(t *testing.T) (_ *testSite, leader *testMember, _ cluster.VolumeID, endSlowSyncs func()) {
	config := newTestConfig()
	config.Consensus.ElectionTimeout = units.Duration(2 * time.Second)
	site, _ := startCluster(t, config, 3, 2)
	id := site.nodes[0].openVolume().ID
	var slow atomic.Pointer[testMember]
	site.stopDirectory()
	for _, member := range site.members {
		member.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slow.Load() == member && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
				time.Sleep(slowSyncDuration)
			}
			return nil
		}))
	}
	site.startMembers(site.members)
	time.Sleep(10 * time.Second) // virtual, for the link to the other site
	leader = site.findLeader()
	followers := slices.DeleteFunc(slices.Clone(site.members), func(member *testMember) bool { return member == leader })
	slow.Store(followers[0])
	followers[1].stop()
	return site, leader, id, func() {
		slow.Store(nil)
		time.Sleep(time.Second) // virtual, for the last slow sync
	}
}

// newLargeDelete returns a request that is too large to share a record.
func newLargeDelete(key cluster.NeedleKey) protocol.DeleteNeedlesRequest {
	return protocol.DeleteNeedlesRequest{Needles: slices.Repeat([]cluster.NeedleKey{key}, 1500)}
}

func TestOrdinaryDeleteOvertakesQueuedBatchTraffic(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, id, endSlowSyncs := startSlowSite(t)
		defer endSlowSyncs()
		var calls sync.WaitGroup
		defer calls.Wait()
		var committedCount atomic.Int32
		for sequence := range cluster.Sequence(12) {
			request := newLargeDelete(cluster.NeedleKey{Volume: id, Sequence: sequence})
			request.IsLowPriority = true
			calls.Go(func() {
				if _, err := callSite(site, protocol.DeleteNeedles, request); err == nil {
					committedCount.Add(1)
				}
			})
		}
		waittest.WaitUntil(t, "batch traffic commits", func() bool { return committedCount.Load() > 0 })
		mustCall(site, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{{Volume: id}}})
		require.LessOrEqual(t, committedCount.Load(), int32(5))
	})
}

func TestDeletesBeyondTheCapacityOfTheRemainingMembersKeepTheirGoodput(t *testing.T) {
	const requestInterval, gatewayTimeout, requestCount = 100 * time.Millisecond, 5 * time.Second, 150
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, leader, id, endSlowSyncs := startSlowSite(t)

		var calls sync.WaitGroup
		var committedCount, timeoutCount atomic.Int32
		for index := range cluster.Sequence(requestCount) {
			request := newLargeDelete(cluster.NeedleKey{Volume: id, Sequence: index})
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), gatewayTimeout)
				defer cancel()
				switch _, err := rpc.Call(ctx, site.client.Client, leader.options.Endpoint, protocol.DeleteNeedles, request); {
				case err == nil:
					committedCount.Add(1)
				case ctx.Err() != nil:
					timeoutCount.Add(1)
				default:
					assert.Equal(t, errcode.Overloaded, errcode.GetCode(err), "error: %v", err)
				}
			})
			time.Sleep(requestInterval)
		}
		calls.Wait()
		endSlowSyncs()
		require.Less(t, int(committedCount.Load()), requestCount, "the load must exceed the capacity")
		require.Zero(t, timeoutCount.Load())
		require.Greater(t, int(committedCount.Load()), int(requestCount*requestInterval/slowSyncDuration/2))
	})
}
