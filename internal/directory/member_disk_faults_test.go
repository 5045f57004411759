package directory_test

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestLeaderThatCannotReadItsTablesTransfersLeadership(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Consensus.CacheSize, config.Consensus.ElectionTimeout = units.MiB, units.Duration(2*time.Second)
		site, _ := startCluster(t, config, 3, 0)
		var failing atomic.Pointer[testMember]
		site.stopDirectory() // a start flushes the state to tables
		for _, member := range site.members {
			member.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// A failed command or compaction ends the leadership by itself.
				if failing.Load() == member && operation.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("(*Group).View")) {
					return syscall.EIO
				}
				return nil
			}))
		}
		site.startMembers(site.members)
		leader := site.findLeader()
		failing.Store(leader)
		waittest.WaitUntil(t, "another member leads", func() bool {
			_, _ = rpc.Call(t.Context(), site.client.Client, leader.options.Endpoint, protocol.ListVolumes, protocol.ListVolumesRequest{})
			status, _ := rpc.Call(t.Context(), site.client.Client, leader.options.Endpoint, protocol.GetMemberStatus, protocol.Empty{})
			return status.Leader != "" && status.Leader != status.Name
		})
	})
}
