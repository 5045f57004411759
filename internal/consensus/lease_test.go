package consensus_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// gatedMachine applies a command only once gate is closed.
type gatedMachine struct {
	mapMachine
	gate chan struct{}
}

func (m *gatedMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	<-m.gate
	return m.mapMachine.Apply(batch, index, command)
}

// A follower may apply a committed command before the leader does, and show it to a reader.
func TestLeasedReadWaitsForCommittedCommands(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		network, fs, gate := rpctest.NewMemoryCluster(t), vfs.NewMem(), make(chan struct{})
		members := []consensus.Member{{Name: "first", Address: "first:1"}, {Name: "second", Address: "second:1"}}
		lease := &consensus.LeaseOptions{
			Clock: clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }}, IsEnabled: func() bool { return true },
		}
		var groups []*consensus.Group
		for _, member := range members {
			require.NoError(t, consensus.Bootstrap(fs, member.Name, member.Name, members))
			group := runMember(t, consensus.Options{
				Config: consensustest.NewConfig(), FS: fs, DataDirectory: member.Name, Self: member, StateMachine: &gatedMachine{gate: gate},
				Client: network.NewClient(cluster.SiteA, cluster.DirectoryRole), Logger: slog.New(slog.DiscardHandler), Lease: lease,
			})
			network.ServeListener(network.Network.Listen(member.Address), cluster.SiteA, cluster.DirectoryRole, group.RegisterHandlers)
			groups = append(groups, group)
		}
		time.Sleep(consensustest.Timeout)
		leader := groups[0]
		if !leader.GetStatus().IsLeader {
			leader = groups[1]
		}
		readWithTimeout := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			return leader.AwaitLeaseOrBarrier(ctx)
		}
		proposed := make(chan error)
		go func() {
			_, err := leader.Propose(t.Context(), []byte("key=value"))
			proposed <- err
		}()
		synctest.Wait()
		blockedErr := readWithTimeout()
		close(gate)
		require.NoError(t, <-proposed)
		require.ErrorIs(t, blockedErr, context.DeadlineExceeded)
		require.NoError(t, readWithTimeout())
	})
}
