// Package consensustest runs real consensus groups on loopback for tests.
package consensustest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// Timeout bounds each wait of this package.
const Timeout = 30 * time.Second

// NewConfig returns settings with a short election timeout and a small cache.
func NewConfig() consensus.Config {
	config := consensus.DefaultConfig()
	config.ElectionTimeout = units.Duration(300 * time.Millisecond)
	config.CacheSize = 8 * units.MiB
	return config
}

// Cluster is a group whose members run state machines of type Machine.
type Cluster[Machine consensus.StateMachine] struct {
	Members []*Member[Machine]
	// Network issues the members' credentials.
	Network *rpctest.Cluster

	t          testing.TB
	config     consensus.Config
	newMachine func() Machine
}

// Member is one process. Its name, address and data directory may be changed while it is stopped.
type Member[Machine consensus.StateMachine] struct {
	consensus.Member
	DataDirectory string
	// SyncDelay is a time.Duration that is added to each sync.
	SyncDelay atomic.Int64
	// Group and Machine belong to the latest Start.
	Group   *consensus.Group
	Machine Machine

	cluster  *Cluster[Machine]
	listener net.Listener // bound and not yet served, or nil
	stop     func()       // nil while stopped
	exited   chan error
}

// StartCluster bootstraps and starts memberCount members, which stop when the test ends.
func StartCluster[Machine consensus.StateMachine](t testing.TB, memberCount int, config consensus.Config, newMachine func() Machine) *Cluster[Machine] {
	c := &Cluster[Machine]{Network: rpctest.NewMemoryCluster(t), t: t, config: config, newMachine: newMachine}
	var members []consensus.Member
	for index := range memberCount {
		member := c.NewMember(fmt.Sprintf("member-%d", index))
		c.Members, members = append(c.Members, member), append(members, member.Member)
	}
	for _, member := range c.Members {
		require.NoError(t, consensus.Bootstrap(nil, member.DataDirectory, member.Name, members))
	}
	for _, member := range c.Members {
		member.Start()
	}
	return c
}

// NewMember returns a stopped process with an empty data directory and a new address. It is not added to Members.
func (c *Cluster[Machine]) NewMember(name string) *Member[Machine] {
	member := &Member[Machine]{Member: consensus.Member{Name: name}, DataDirectory: c.t.TempDir(), cluster: c}
	member.ChangeAddress()
	return member
}

// AwaitLeader returns a running member that leads.
func (c *Cluster[Machine]) AwaitLeader() *Member[Machine] {
	var leader *Member[Machine]
	waittest.WaitUntil(c.t, "a member is leader", func() bool {
		for _, member := range c.Members {
			if member.stop != nil && member.Group.GetStatus().IsLeader {
				leader = member
			}
		}
		return leader != nil
	})
	return leader
}

// ChangeAddress gives a stopped member a new address.
func (m *Member[Machine]) ChangeAddress() {
	m.Address = "127.0.0.1:0"
	m.bindListener()
}

func (m *Member[Machine]) bindListener() {
	listener := m.cluster.Network.Network.Listen(m.Address)
	m.cluster.t.Cleanup(func() { _ = listener.Close() })
	m.listener, m.Address = listener, listener.Addr().String()
}

// Start opens and runs a stopped member with a new state machine.
func (m *Member[Machine]) Start() {
	c := m.cluster
	if m.listener == nil {
		m.bindListener()
	}
	var seeds []string
	for _, member := range c.Members {
		seeds = append(seeds, member.Address)
	}
	m.Machine = c.newMachine()
	group, err := consensus.Open(consensus.Options{
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Duration(m.SyncDelay.Load()))
			}
			return nil
		})),
		Config: c.config, DataDirectory: m.DataDirectory, Self: m.Member, Seeds: seeds, StateMachine: m.Machine,
		Client: c.Network.NewClient(cluster.SiteA, cluster.DirectoryRole),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("member", m.Name),
	})
	require.NoError(c.t, err)
	stopServer := c.Network.ServeListener(m.listener, cluster.SiteA, cluster.DirectoryRole, group.RegisterHandlers)
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	go func() {
		exited <- group.Run(ctx)
		close(exited)
	}()
	m.Group, m.listener, m.exited = group, nil, exited
	m.stop = func() {
		cancel()
		runErr := <-exited
		stopServer()
		require.NoError(c.t, group.Close())
		require.NoError(c.t, runErr)
	}
	c.t.Cleanup(m.Stop)
}

// Stop shuts the member down gracefully, if it is running.
func (m *Member[Machine]) Stop() {
	if stop := m.stop; stop != nil {
		m.stop = nil
		stop()
	}
}

// AwaitExit returns the error with which the member stops by itself.
func (m *Member[Machine]) AwaitExit() error {
	defer m.Stop()
	select {
	case err := <-m.exited:
		return err
	case <-time.After(Timeout):
		return fmt.Errorf("member %q is still running after %s", m.Name, Timeout)
	}
}

// WipeDisk empties the data directory of a stopped member.
func (m *Member[Machine]) WipeDisk() { require.NoError(m.cluster.t, os.RemoveAll(m.DataDirectory)) }
