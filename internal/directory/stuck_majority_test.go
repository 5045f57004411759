package directory_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// failingSite has three members. While isFailing is set, registrations get EIO from the tables of the first two.
type failingSite struct {
	*testSite
	volume    cluster.VolumeID
	isFailing atomic.Bool
}

func startFailingSite(t *testing.T) *failingSite {
	site, _ := startUpgradedCluster(t, 3)
	s := &failingSite{testSite: site, volume: site.nodes[0].openVolume().ID}
	s.stopDirectory() // a start flushes the state to tables
	for _, member := range s.members[:2] {
		member.options.Config.Consensus.CacheSize = units.MiB
		member.options.Config.Consensus.ElectionTimeout = units.Duration(3 * time.Second)
		member.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// Failed compactions would end the process.
			if s.isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("RegisterNode.applyTo")) {
				return syscall.EIO
			}
			return nil
		}))
	}
	s.members[2].options.Config = s.members[0].options.Config
	s.startMembers(s.members)
	s.electLastMember()
	return s
}

// electLastMember returns once that member leads, and all have verified their history.
func (s *failingSite) electLastMember() {
	waittest.WaitUntil(s.t, "the last member leads", func() bool {
		for _, member := range s.members {
			require.NoError(s.t, s.awaitLeaseDecision(member, metadata.Cursor{}))
		}
		leader := s.findLeader()
		if leader != s.members[2] { // the successor is the follower with the longest log
			follower := s.members[1-slices.Index(s.members, leader)]
			follower.stop()
			mustCall(s.testSite, protocol.ReleaseRestart, protocol.CheckRestartRequest{Name: s.nodes[0].node.Name})
			leader.stop()
			s.startMembers(s.members[:2])
		}
		return leader == s.members[2]
	})
}

// failCommand returns the cursor of the last member, once only that one has applied the registration of a node.
func (s *failingSite) failCommand() metadata.Cursor {
	s.isFailing.Store(true)
	heartbeat := s.nodes[0].newHeartbeat()
	heartbeat.Node.Name, heartbeat.Node.Process, heartbeat.Node.Disks, heartbeat.Disks = "added", 1, nil, nil
	go func() { _, _ = rpc.CallDirectory(s.t.Context(), s.client, protocol.Heartbeat, heartbeat) }()
	s.awaitStuckMajority()
	waittest.WaitUntil(s.t, "the last member is ahead", func() bool { return s.getCursor(s.members[2]).Version > s.getCursor(s.members[0]).Version })
	return s.getCursor(s.members[2])
}

func (s *failingSite) getCursor(member *testMember) metadata.Cursor {
	response, err := rpc.Call(s.t.Context(), s.network.NewClient(s.site.GetPeer(), cluster.DirectoryRole), member.options.Endpoint, protocol.DescribeDirectory, 0)
	require.NoError(s.t, err)
	return metadata.Cursor{Incarnation: response.Identity.Incarnation, Version: response.Identity.Version}
}

func (s *failingSite) awaitStuckMajority() {
	waittest.WaitUntil(s.t, "two members are stuck", func() bool {
		status, _ := rpc.Call(s.t.Context(), s.client.Client, s.members[0].options.Endpoint, protocol.GetMemberStatus, protocol.Empty{})
		return status.StuckIndex != 0 && slices.ContainsFunc(status.Members, func(member protocol.DirectoryMember) bool { return member.Stuck })
	})
}

// awaitLeaseDecision returns nil for a grant, or the error that reports a rollback.
func (s *failingSite) awaitLeaseDecision(member *testMember, cursor metadata.Cursor) (err error) {
	waittest.WaitUntil(s.t, "the member grants a lease or reports a rollback", func() bool {
		ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
		defer cancel()
		request := protocol.RenewLeaseRequest{Session: cluster.NewRandomID[uint64](), Subscribe: []protocol.Subscription{{Volume: s.volume, Cursor: cursor}}}
		var response protocol.RenewLeaseResponse
		response, err = rpc.Call(ctx, s.client.Client, member.options.Endpoint, protocol.RenewLease, request)
		return response.Granted || err != nil && strings.Contains(err.Error(), "is out of date")
	})
	return err
}

func TestStuckMajorityGrantsALeaseForACursorBeyondTheFailedCommand(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startFailingSite(t)
		cursor := site.failCommand()
		require.NoError(t, site.awaitLeaseDecision(site.members[0], cursor))

		unknown := metadata.Cursor{Incarnation: cursor.Incarnation, Version: cursor.Version + 1000}
		require.Error(t, site.awaitLeaseDecision(site.members[1], unknown), "no member has this version")
		require.Error(t, site.awaitLeaseDecision(site.members[1], metadata.Cursor{}), "the finding holds for every store")

		site.members[2].stop()
		require.NoError(t, site.awaitLeaseDecision(site.members[0], cursor))
	})
}

// A member that is stuck from its start may have an old disk, and may have applied the command before.
func TestRestartedStuckMajorityGrantsNoLease(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startFailingSite(t)
		cursor := site.failCommand()
		site.members[1].stop()
		site.startMember(site.members[1])
		require.NoError(t, site.awaitLeaseDecision(site.members[0], metadata.Cursor{}))
		err := site.awaitLeaseDecision(site.members[0], cursor)
		require.Error(t, err)
	})
}

func TestRestartedStuckMajorityGrantsALeaseAfterAConfirmation(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startFailingSite(t)
		cursor := site.failCommand()
		site.members[1].stop()
		site.startMember(site.members[1])
		for _, member := range site.members[:2] {
			require.NoError(t, site.awaitLeaseDecision(member, metadata.Cursor{}))
			_, err := rpc.Call(t.Context(), site.client.Client, member.options.Endpoint, protocol.ConfirmDisks, protocol.Empty{})
			require.NoError(t, err)
		}
		require.NoError(t, site.awaitLeaseDecision(site.members[0], cursor))
	})
}

func TestConfirmationWithdrawsTheFindingOfAStuckMajority(t *testing.T) {
	for name, isLeaderDown := range map[string]bool{"leader runs": false, "leader is down": true} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site := startFailingSite(t)
				cursor := site.failCommand()
				site.isCut.Store(true)
				site.members[1].stop()
				site.startMember(site.members[1])
				require.NoError(t, site.awaitLeaseDecision(site.members[1], metadata.Cursor{}), "the member is stuck again")
				if isLeaderDown {
					site.members[2].stop()
				}
				for _, member := range site.members[:2] {
					require.Error(t, site.awaitLeaseDecision(member, cursor))
				}
				time.Sleep(settlingTime)
				for _, member := range site.members[:2] {
					_, err := rpc.Call(t.Context(), site.client.Client, member.options.Endpoint, protocol.ConfirmDisks, protocol.Empty{})
					require.NoError(t, err)
					require.NoError(t, site.awaitLeaseDecision(member, cursor))
				}
			})
		})
	}
}
