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

// Without one member of three, each commit waits for the slower follower.
func TestDeletesBeyondTheCapacityOfTheRemainingMembersKeepTheirGoodput(t *testing.T) {
	const syncDuration, requestInterval, gatewayTimeout, requestCount = 200 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second, 150
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Consensus.ElectionTimeout = units.Duration(2 * time.Second)
		site, _ := startCluster(t, config, 3, 2)
		id := site.nodes[0].openVolume().ID
		var slow atomic.Pointer[testMember]
		site.stopDirectory()
		for _, member := range site.members {
			member.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if slow.Load() == member && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
					time.Sleep(syncDuration)
				}
				return nil
			}))
		}
		site.startMembers(site.members)
		time.Sleep(10 * time.Second) // virtual, for the link to the other site
		leader := site.findLeader()
		followers := slices.DeleteFunc(slices.Clone(site.members), func(member *testMember) bool { return member == leader })
		slow.Store(followers[0])
		followers[1].stop()

		var calls sync.WaitGroup
		var committedCount, timeoutCount atomic.Int32
		for index := range cluster.Sequence(requestCount) {
			request := protocol.DeleteNeedlesRequest{Needles: make([]cluster.NeedleKey, 1500)} // too many to share a record
			for position := range request.Needles {
				request.Needles[position] = cluster.NeedleKey{Volume: id, Sequence: index}
			}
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
		slow.Store(nil)
		time.Sleep(time.Second) // virtual, for the last slow sync
		require.Less(t, int(committedCount.Load()), requestCount, "the load must exceed the capacity")
		require.Zero(t, timeoutCount.Load())
		require.Greater(t, int(committedCount.Load()), int(requestCount*requestInterval/syncDuration/2))
	})
}
