package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// mapMachine executes "KEY=VALUE", where an empty value deletes, and returns the command's index.
type mapMachine struct {
	restoreCount, committedIndex atomic.Uint64
	// applyMutex lets a test block the member as a hung disk does.
	applyMutex sync.Mutex
}

func (m *mapMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	key, value, _ := strings.Cut(string(command), "=")
	if value == "" {
		return index, batch.Delete([]byte(key), nil)
	}
	return index, batch.Set([]byte(key), []byte(value), nil)
}

func (m *mapMachine) HandleCommit(index uint64) { m.committedIndex.Store(index) }

func (m *mapMachine) Restore(_ pebble.Reader, index uint64) error {
	m.restoreCount.Add(1)
	m.committedIndex.Store(index)
	return nil
}

type testMember = consensustest.Member[*mapMachine]

// testGroup tracks the state that the acknowledged commands must have produced.
type testGroup struct {
	*consensustest.Cluster[*mapMachine]
	t        *testing.T
	ctx      context.Context
	expected map[string]string
}

func startGroup(t *testing.T, memberCount int) *testGroup {
	return startGroupWithConfig(t, memberCount, consensustest.NewConfig())
}

func startGroupWithConfig(t *testing.T, memberCount int, config consensus.Config) *testGroup {
	config.LogSize = 64 * units.KiB
	ctx, cancel := context.WithTimeout(t.Context(), 2*consensustest.Timeout)
	t.Cleanup(cancel)
	started := consensustest.StartCluster(t, memberCount, config, func() *mapMachine { return &mapMachine{} })
	return &testGroup{Cluster: started, t: t, ctx: ctx, expected: map[string]string{}}
}

// callLeader repeats an idempotent request across changes of leader.
func (g *testGroup) callLeader(request func(*consensus.Group) error) error {
	for {
		err := request(g.AwaitLeader().Group)
		if code := errcode.GetCode(err); code != errcode.NotLeader && code != errcode.Unavailable || g.ctx.Err() != nil {
			return err
		}
	}
}

func (g *testGroup) writeValue(key, value string) {
	require.NoError(g.t, g.callLeader(func(leader *consensus.Group) error {
		_, err := leader.Propose(g.ctx, []byte(key+"="+value))
		return err
	}))
	if g.expected[key] = value; value == "" {
		delete(g.expected, key)
	}
}

func (g *testGroup) writeValues(prefix string, count, valueBytes int) {
	for index := range count {
		g.writeValue(fmt.Sprint(prefix, index), strings.Repeat("v", valueBytes))
	}
}

func (g *testGroup) requireState(members ...*testMember) {
	for _, member := range members {
		require.NoError(g.t, member.Group.AwaitReadBarrier(g.ctx), member.Name)
		actual := map[string]string{}
		require.NoError(g.t, member.Group.View(func(reader pebble.Reader) error {
			iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte{1}})
			require.NoError(g.t, err)
			for iterator.First(); iterator.Valid(); iterator.Next() {
				actual[string(iterator.Key())] = string(iterator.Value())
			}
			return iterator.Close()
		}))
		require.Equal(g.t, g.expected, actual, member.Name)
	}
}

// awaitVoters waits until the membership is exactly Members, as live voters, and returns their IDs by name.
func (g *testGroup) awaitVoters() map[string]uint64 {
	var expected []consensus.Member
	for _, member := range g.Members {
		expected = append(expected, member.Member)
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		status := g.AwaitLeader().Group.GetStatus()
		require.NoError(g.t, g.ctx.Err(), "status is %+v", status)
		ids := map[string]uint64{}
		for _, member := range status.Members {
			if member.Voter && member.Live && slices.Contains(expected, member.Member) {
				ids[member.Name] = member.ID
			}
		}
		if len(ids) == len(expected) && len(status.Members) == len(expected) {
			return ids
		}
	}
}

func (g *testGroup) findFollower() *testMember {
	return g.Members[(slices.Index(g.Members, g.AwaitLeader())+1)%len(g.Members)]
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func TestGroupsOfEachSizeReplicateAndRestart(t *testing.T) {
	t.Parallel()
	for memberCount := 1; memberCount <= 5; memberCount++ {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				g := startGroup(t, memberCount)
				g.writeValues("before", 10, 10)
				g.requireState(g.Members...)
				for _, member := range g.Members {
					member.Stop()
				}
				running := g.Members[:min(memberCount, 4)] // of five, one stays dead
				for _, member := range running {
					member.Start()
				}
				g.requireState(running...)
				g.writeValues("after", 10, 10)
				g.requireState(running...)
			})
		})
	}
}

func TestConcurrentProposalsGetTheirOwnResults(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 1)
		leader := g.AwaitLeader()
		var proposers sync.WaitGroup
		var indexes sync.Map
		for proposer := range 200 {
			proposers.Go(func() {
				result, err := leader.Group.Propose(g.ctx, fmt.Appendf(nil, "key%d=value", proposer))
				if assert.NoError(t, err) {
					_, isDuplicate := indexes.LoadOrStore(result, true)
					assert.False(t, isDuplicate)
					assert.GreaterOrEqual(t, leader.Machine.committedIndex.Load(), result)
					assert.NoError(t, leader.Group.AwaitReadBarrier(g.ctx))
				}
			})
		}
		proposers.Wait()
	})
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		for _, command := range [][]byte{nil, make([]byte, consensus.MaxCommandBytes+1)} {
			_, err := g.AwaitLeader().Group.Propose(g.ctx, command)
			require.Equal(t, errcode.Invalid, errcode.GetCode(err))
		}
		unlisted := g.NewMember("unlisted")
		unlisted.Start()
		_, err := unlisted.Group.Propose(g.ctx, []byte("key=value"))
		require.ErrorIs(t, err, errcode.ErrNotLeader)
	})
}

func TestLargestCommandIsReplicated(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		// A leader sends no heartbeat while it writes a command, and the race detector makes that take over a second.
		config := consensustest.NewConfig()
		config.ElectionTimeout = units.Duration(10 * time.Second)
		g := startGroupWithConfig(t, 3, config)
		g.writeValue("largest", strings.Repeat("v", consensus.MaxCommandBytes-len("largest=")))
		g.requireState(g.Members...)
	})
}

func TestWriteToReservedKeyStopsMember(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 1)
		_, err := g.AwaitLeader().Group.Propose(g.ctx, []byte("\x00applied=value"))
		require.Error(t, err)
		require.ErrorContains(t, g.Members[0].AwaitExit(), "expected a first byte")
	})
}

func TestLeadershipContextEndsWithQuorum(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 2)
		g.writeValue("key", "value")
		leader, follower := g.AwaitLeader(), g.findFollower()
		term, err := leader.Group.AwaitLeadership(g.ctx)
		require.NoError(t, err)
		follower.Stop()
		<-term.Done()
		require.NoError(t, g.ctx.Err())

		barrier, cancel := context.WithTimeout(g.ctx, 200*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, leader.Group.AwaitReadBarrier(barrier), context.DeadlineExceeded)

		follower.Start()
		_, err = g.AwaitLeader().Group.Propose(term, []byte("key=stale"))
		require.Error(t, err)
		g.writeValue("other", "value")
		g.requireState(g.Members...)
	})
}

func TestLaggingMemberInstallsSnapshot(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		g.writeValues("old", 3, 10)
		follower := g.findFollower()
		g.requireState(follower)
		follower.Stop()
		g.writeValue("old1", "")
		// Whichever member leads must have truncated its log, which happens once per election timeout.
		for start, round := time.Now(), 0; round < 3 || time.Since(start) < 2*time.Second; round++ {
			g.writeValues(fmt.Sprint("new", round%3, "-"), 10, 100_000)
			time.Sleep(400 * time.Millisecond)
		}
		follower.Start()
		g.requireState(follower)
		require.Greater(t, follower.Machine.restoreCount.Load(), uint64(1))

		follower.Stop()
		follower.Start()
		g.writeValue("last", "value")
		g.requireState(g.Members...)
	})
}

func TestEmptyDiskReplacesOldID(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 5)
		g.writeValues("key", 20, 1000)
		oldIDs := g.awaitVoters()
		wiped := g.AwaitLeader()
		wiped.Stop()
		oldDisk := copyDirectory(t, wiped.DataDirectory)
		wiped.WipeDisk()
		wiped.Start()
		g.requireState(wiped)
		for g.awaitVoters()[wiped.Name] == oldIDs[wiped.Name] {
			time.Sleep(10 * time.Millisecond)
		}

		// The replaced disk returns in turn, and its ID must not.
		g.writeValues("later", 5, 10)
		wiped.Stop()
		wiped.DataDirectory = oldDisk
		wiped.Start()
		g.requireState(g.Members...)
		require.NotEqual(t, oldIDs[wiped.Name], g.awaitVoters()[wiped.Name])
	})
}

func TestEmptyDisksNeverFormGroup(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		for _, member := range g.Members {
			member.Stop()
			member.WipeDisk()
		}
		for _, member := range g.Members {
			member.Start()
		}
		ctx, cancel := context.WithTimeout(g.ctx, 1500*time.Millisecond)
		defer cancel()
		require.Error(t, g.Members[0].Group.AwaitReadBarrier(ctx))
		for _, member := range g.Members {
			require.True(t, member.Group.GetStatus().Recovering)
		}
	})
}

func TestRolledBackMemberCatchesUpUnderSameLeader(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 5)
		follower := g.findFollower()
		follower.Stop()
		backup := copyDirectory(t, follower.DataDirectory)
		follower.Start()
		g.writeValues("key", 20, 10)
		g.requireState(follower)
		follower.Stop()
		follower.DataDirectory = backup
		follower.Start()
		g.requireState(follower)
	})
}

func TestAllMembersReturnAtNewAddresses(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		g.writeValue("key", "value")
		ids := g.awaitVoters()
		for _, member := range g.Members {
			member.Stop()
		}
		for _, member := range g.Members {
			member.ChangeAddress()
		}
		for _, member := range g.Members {
			member.Start()
		}
		g.requireState(g.Members...)
		require.Equal(t, ids, g.awaitVoters())
	})
}

func TestCloneIsRefusedAndMovedMemberIsNot(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		original := g.findFollower()
		original.Stop()
		clone := g.NewMember(original.Name)
		clone.DataDirectory = copyDirectory(t, original.DataDirectory)
		original.Start()
		g.requireState(g.Members...)
		clone.Start()
		err := clone.AwaitExit()
		require.ErrorIs(t, err, consensus.ErrRefused)
		require.ErrorContains(t, err, "already running at "+original.Address)

		original.Stop()
		original.ChangeAddress()
		original.Start()
		g.writeValue("key", "value")
		g.requireState(g.Members...)
		g.awaitVoters()
	})
}

func TestDiskOfEarlierGroupIsRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 3)
		formGroup := func(value string) {
			g.writeValue("key", value)
			for _, member := range g.Members {
				waittest.WaitUntil(t, "the group has an ID", func() bool { return member.Group.GetStatus().GroupID != 0 })
			}
		}
		formGroup("earlier")
		var members []consensus.Member
		for _, member := range g.Members {
			member.Stop()
			members = append(members, member.Member)
		}
		first := g.Members[0]
		earlierDisk := copyDirectory(t, first.DataDirectory)
		require.ErrorIs(t, consensus.Bootstrap(nil, first.DataDirectory, first.Name, members), consensus.ErrAlreadyInitialized)
		for _, member := range g.Members {
			member.WipeDisk()
			require.NoError(t, consensus.Bootstrap(nil, member.DataDirectory, member.Name, members))
			member.Start()
		}
		formGroup("later")
		first.Stop()
		first.DataDirectory = earlierDisk
		first.Start()
		require.ErrorContains(t, first.AwaitExit(), "belongs to another group")
		g.requireState(g.Members[1:]...)
	})
}

func TestOpenRefusesForeignOrLockedDisk(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 1)
		member := g.Members[0]
		openDisk := func(network *rpctest.Cluster, site cluster.Site, name string) error {
			_, err := consensus.Open(consensus.Options{
				Config: consensustest.NewConfig(), DataDirectory: member.DataDirectory,
				Self: consensus.Member{Name: name, Address: member.Address}, StateMachine: &mapMachine{},
				Client: network.NewClient(site, cluster.DirectoryRole), Logger: slog.New(slog.DiscardHandler),
			})
			return err
		}
		require.ErrorContains(t, openDisk(g.Network, cluster.SiteA, member.Name), "lock")
		g.writeValue("key", "value")
		member.Stop()
		require.ErrorIs(t, openDisk(rpctest.NewCluster(t), cluster.SiteA, member.Name), consensus.ErrRefused)
		require.ErrorIs(t, openDisk(g.Network, cluster.SiteB, member.Name), consensus.ErrRefused)
		require.ErrorIs(t, openDisk(g.Network, cluster.SiteA, "other"), consensus.ErrRefused)
		member.Start()
		g.requireState(member)
	})
}

func TestAddAndRemoveMembers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		g := startGroup(t, 1)
		g.writeValue("key", "value")
		first := g.Members[0]
		removeFirst := func(leader *consensus.Group) error { return leader.RemoveMember(g.ctx, first.Name) }
		require.Equal(t, errcode.Conflict, errcode.GetCode(g.callLeader(removeFirst)))
		for _, name := range []string{"second", "third"} {
			added := g.NewMember(name)
			added.Start()
			require.NoError(t, g.callLeader(func(leader *consensus.Group) error { return leader.AddMember(g.ctx, added.Member) }))
			g.Members = append(g.Members, added)
		}
		g.awaitVoters()
		require.NoError(t, g.callLeader(removeFirst))
		require.ErrorIs(t, first.AwaitExit(), consensus.ErrRemoved)
		g.Members = g.Members[1:]
		g.awaitVoters()
		g.requireState(g.Members...)
	})
}

func TestBootstrapRejectsInvalidMembers(t *testing.T) {
	for _, members := range [][]consensus.Member{
		nil,
		{{Name: "b", Address: "1"}},
		{{Name: "a"}},
		{{Name: "a", Address: "1"}, {Name: "a", Address: "2"}},
		{{Name: "a", Address: "1"}, {Name: "b", Address: "1"}},
	} {
		require.Error(t, consensus.Bootstrap(nil, t.TempDir(), "a", members), "%v", members)
	}
}

func TestBlockedLeaderEndsItsTerm(t *testing.T) {
	leader := startGroup(t, 3).AwaitLeader()
	term, err := leader.Group.AwaitLeadership(t.Context())
	require.NoError(t, err)
	leader.Machine.applyMutex.Lock()
	defer leader.Machine.applyMutex.Unlock()
	ctx, cancel := context.WithTimeout(term, consensustest.Timeout)
	defer cancel()
	_, err = leader.Group.Propose(ctx, []byte("key=value"))
	require.ErrorContains(t, err, "term as leader has ended")
	require.Empty(t, leader.Group.GetStatus().Leader)
	require.True(t, leader.Group.GetStatus().IsStalled)
}

func TestSlowLeaderHandsOver(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		leader := startGroup(t, 3).AwaitLeader()
		term, err := leader.Group.AwaitLeadership(t.Context())
		require.NoError(t, err)
		// Too short a stall for an election.
		leader.SyncDelay.Store(int64(consensustest.NewConfig().ElectionTimeout.Get() * 6 / 10))
		for count := 0; count < 20 && term.Err() == nil; count++ {
			_, _ = leader.Group.Propose(term, []byte("key=value")) // fails at once during the handover
		}
		waittest.WaitUntil(t, "the term has ended", func() bool { return term.Err() != nil })
	})
}
