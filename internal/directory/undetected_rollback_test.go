package directory_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRolledBackDirectoryReadsTheOutboxOfALeaderlessSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 3)
		volume := siteA.nodes[0].openVolume().ID
		// A takedown leaves the state of a delete whose mark was not committed before site a lost it.
		siteA.stopDirectory()
		mustCall(siteB, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{{Volume: volume, Sequence: 1}}})
		survivor := siteB.members[0].options.Endpoint
		waittest.WaitUntil(t, "the surviving member has applied the tombstone", func() bool {
			response, _ := rpc.Call(context.Background(), siteB.client.Client, survivor, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume, Sequence: 1})
			return response.Deleted
		})
		siteB.stopDirectory()
		siteB.startMember(siteB.members[0])
		siteA.startMembers(siteA.members)
		mustCall(siteA, protocol.ConfirmDisks, protocol.Empty{})
		siteA.requireFirstLease(volume, 1)
	})
}

// requireNoLease returns once the site asks for a confirmation of its disks.
func (s *testSite) requireNoLease() {
	s.t.Helper()
	waittest.WaitUntil(s.t, "the site awaits a confirmation of its disks", func() bool {
		isGranted, _ := s.requestLease(protocol.Subscription{}, time.Second)
		require.False(s.t, isGranted)
		return s.getStatus().Directory.AwaitsDiskConfirmation
	})
}

func TestOldDisksWithoutAWitnessGrantNoStaleLease(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"rolled back": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				siteA, siteB := startUpgradedCluster(t, 1)
				volume := siteA.nodes[0].openVolume().ID
				rollBack := siteA.copyDisks(siteA.members)
				if isReplaced {
					siteA.stopDirectory()
					siteA.bootstrapDirectory()
				}
				siteB.deleteRange(volume, 1, 2)
				siteA.isCut.Store(true)
				rollBack()
				siteA.startMembers(siteA.members)
				siteA.requireNoLease()
				if !isReplaced {
					siteA.isCut.Store(false)
					siteA.requireFirstLease(volume, 1)
				}
			})
		})
	}
}

func TestDirectoriesThatRestartTogetherNeedMostNodesOfOneSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		volume := siteA.nodes[0].openVolume().ID
		for _, n := range slices.Concat(siteA.nodes[1:], siteB.nodes) {
			n.stop()
		}
		siteA.stopDirectory()
		siteB.stopDirectory()
		siteB.startMembers(siteB.members)
		siteA.startMembers(siteA.members)
		siteA.requireNoLease()
		siteB.requireNoLease()
		for _, n := range siteB.nodes {
			n.startProcess()
		}
		siteA.requireFirstLease(volume)
	})
}

// The fake nodes present no mark, so the execution equals a restart of both sites at the time of the copies.
func TestRollbackOfBothDirectoriesWithoutAMarkKeepsATombstone(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		volume := siteA.nodes[0].openVolume().ID
		rollBackA, rollBackB := siteA.copyDisks(siteA.members), siteB.copyDisks(siteB.members)
		siteB.deleteRange(volume, 1, 2)
		rollBackA()
		rollBackB()
		siteB.startMembers(siteB.members)
		siteA.startMembers(siteA.members)
		tombstones, _ := siteA.leaseTombstones(siteA.client.Client, protocol.Subscription{Volume: volume})
		knownbug.ExpectFailure(t, "both-rollbacks-serve-deleted", func(t require.TestingT) { require.Equal(t, []uint32{1}, tombstones) })
	})
}

func TestMemberWithoutAQuorumStopsBeingAWitness(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 3)
		volume := site.nodes[0].openVolume().ID
		site.isCut.Store(true)
		time.Sleep(2 * protocol.MaxWitnessAge)
		stopMembers(site.members[1:])
		site.startMembers(site.members[1:])
		site.requireFirstLease(volume) // a member with a quorum renews its evidence

		time.Sleep(protocol.MaxWitnessAge)
		stopMembers(site.members[1:])
		time.Sleep(protocol.MaxWitnessAge)
		site.startMembers(site.members[1:])
		site.requireNoLease()
	})
}

func TestMemberStaysAWitnessThroughAnOutageOf40Seconds(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 3)
		volume := site.nodes[0].openVolume().ID
		site.isCut.Store(true)
		time.Sleep(2 * protocol.MaxWitnessAge)
		stopMembers(site.members[1:])
		time.Sleep(40 * time.Second) // the limit in docs/operate/disaster-recovery.md
		site.startMembers(site.members[1:])
		site.requireFirstLease(volume)
	})
}

// The witness has missed the delete, and is younger than protocol.MaxWitnessAge.
func TestRecentlyCutOffWitnessVouchesForNoRollback(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		volume, heartbeat := siteA.nodes[0].openVolume().ID, siteA.nodes[0].newHeartbeat()
		_, heartbeat.Cursor = siteA.requestLease(protocol.Subscription{}, waitTimeout)
		heartbeat.IsWitness = true
		rollBack := siteA.copyDisks(siteA.members)
		siteB.deleteRange(volume, 1, 2)
		siteA.isCut.Store(true)
		rollBack()
		siteA.startMembers(siteA.members)
		mustCall(siteA, protocol.Heartbeat, heartbeat)
		isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume}, waitTimeout)
		knownbug.ExpectFailure(t, "old-witness-vouches-for-rollback", func(t require.TestingT) { require.False(t, isGranted) })
	})
}

func TestMinorityOfTheOtherSiteVerifiesNoHistory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 3)
		siteA.stopDirectory()
		stopMembers(siteB.members[1:])
		siteA.startMembers(siteA.members)
		siteA.requireNoLease()
	})
}

func TestOutdatedAddressesDoNotCountAsMembersOfTheOtherSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteA.stopDirectory()
		unserved := siteB.openListener("127.0.0.1:0")
		defer unserved.Close()
		siteB.relayAddresses = append(siteB.relayAddresses, unserved.Addr().String())
		siteA.startMembers(siteA.members)
		mustCall(siteA, protocol.GetKeys, protocol.Empty{})
	})
}

func TestPausedLeaderMakesNoNodeAWitnessWithoutAQuorum(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 3)
		var pausedTime atomic.Int64
		site.stopDirectory()
		for _, member := range site.members {
			member.options.Config.Consensus.ElectionTimeout = units.Duration(3 * time.Second) // the leader outlasts its followers
			member.options.Clock.ReadInstant = func() clock.Instant { return virtualClock.Now().Add(time.Duration(pausedTime.Load())) }
		}
		site.startMembers(site.members)
		heartbeat := site.nodes[0].newHeartbeat()
		waittest.WaitUntil(t, "the leader gives a mark", func() bool { return mustCall(site, protocol.Heartbeat, heartbeat).Mark.Version > 0 })
		leader := site.findLeader()
		stopMembers(slices.DeleteFunc(slices.Clone(site.members), func(member *testMember) bool { return member == leader }))
		pausedTime.Store(int64(2 * protocol.MaxWitnessPause))
		response, _ := rpc.Call(t.Context(), site.client.Client, leader.options.Endpoint, protocol.Heartbeat, heartbeat) // fails once it has stepped down
		require.Zero(t, response.Mark)
	})
}

func TestIsolatedDirectoryGrantsOnceItsHistoryIsAttested(t *testing.T) {
	t.Parallel()
	restartDirectory := func(site *testSite) {
		site.stopDirectory()
		site.startMembers(site.members)
	}
	for name, restart := range map[string]func(site *testSite, heartbeat protocol.HeartbeatRequest){
		"running member": func(site *testSite, _ protocol.HeartbeatRequest) {
			stopMembers(site.members[1:])
			site.startMembers(site.members[1:])
		},
		"running node": func(site *testSite, heartbeat protocol.HeartbeatRequest) {
			restartDirectory(site)
			paused, foreign := heartbeat, heartbeat
			paused.IsWitness, foreign.Cursor.Incarnation = false, heartbeat.Cursor.Incarnation+1
			mustCall(site, protocol.Heartbeat, paused)
			mustCall(site, protocol.Heartbeat, foreign)
			site.requireNoLease()
			mustCall(site, protocol.Heartbeat, heartbeat)
		},
		"operator": func(site *testSite, heartbeat protocol.HeartbeatRequest) {
			site.nodes[0].stop()
			site.awaitStatus("the node is down", func(status protocol.SiteStatus) bool { return status.Nodes[0].Health == cluster.Down })
			restartDirectory(site)
			waittest.WaitUntil(site.t, "the leader refuses the node that was out of contact", func() bool {
				_, err := rpc.Call(site.t.Context(), site.client.Client, site.findLeader().options.Endpoint, protocol.Heartbeat, heartbeat)
				require.Error(site.t, err)
				return strings.Contains(err.Error(), "has not followed it")
			})
			site.requireNoLease()
			mustCall(site, protocol.ConfirmDisks, protocol.Empty{})
		},
		"unattended_restart": func(site *testSite, _ protocol.HeartbeatRequest) {
			for _, member := range site.members {
				member.options.Config.UnattendedRestart = true
			}
			restartDirectory(site)
		},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site, _ := startUpgradedCluster(t, 3)
				volume, heartbeat := site.nodes[0].openVolume().ID, site.nodes[0].newHeartbeat()
				site.deleteRange(volume, 1, 2)
				_, heartbeat.Cursor = site.requestLease(protocol.Subscription{}, waitTimeout)
				heartbeat.IsWitness = true
				site.isCut.Store(true)
				restart(site, heartbeat)
				site.requireFirstLease(volume, 1)
			})
		})
	}
}

func TestDirectoriesThatRestartTogetherWaitForTheStoresMarks(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		volume := siteA.nodes[0].openVolume().ID
		siteA.stopDirectory()
		siteB.stopDirectory()
		startedAt := time.Now()
		siteB.startMembers(siteB.members)
		siteA.startMembers(siteA.members)
		siteA.requireFirstLease(volume)
		require.Greater(t, time.Since(startedAt), 4*protocol.HeartbeatInterval)
	})
}

func TestStaleMemberOfTheOtherSiteVerifiesNoRollback(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 5)
		volume := siteA.nodes[0].openVolume().ID
		siteB.members[0].stop()
		rollBack := siteA.copyDisks(siteA.members)
		siteB.deleteRange(volume, 1, 2)
		siteA.awaitMarks()
		current := siteB.findLeader()
		rollBack()
		siteB.stopDirectory()
		siteB.startMembers([]*testMember{siteB.members[0], current})
		siteA.startMembers(siteA.members)
		waittest.WaitUntil(t, "site a has found its rollback", func() bool {
			isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume}, time.Second)
			require.False(t, isGranted)
			return !siteA.getStatus().Directory.Imported
		})
	})
}

// A node reveals the rollback of site a, whose import from site b restores nothing. Any absent node may have the tombstone.
func TestDetectedRollbackOfBothDirectoriesNeedsAllNodes(t *testing.T) {
	t.Parallel()
	for name, endRefusal := range map[string]func(site *testSite){
		"last node of site a": func(site *testSite) {
			for _, n := range site.sites[cluster.SiteB].nodes {
				n.startProcess()
			}
			time.Sleep(time.Minute)
			site.requireNoLease()
			site.nodes[2].startProcess()
		},
		"last node of site b": func(site *testSite) {
			peerNodes := site.sites[cluster.SiteB].nodes
			for _, n := range slices.Concat(site.nodes[2:], peerNodes[1:]) {
				n.startProcess()
			}
			time.Sleep(time.Minute)
			site.requireNoLease()
			peerNodes[0].startProcess()
		},
		"operator after a restart": func(site *testSite) {
			site.stopDirectory()
			site.startMembers(site.members)
			site.requireNoLease()
			mustCall(site, protocol.ConfirmDisks, protocol.Empty{})
		},
		"operator": func(site *testSite) { mustCall(site, protocol.ConfirmDisks, protocol.Empty{}) },
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				siteA, siteB := startCluster(t, newTestConfig(), 3, 3)
				siteA.awaitNewestVersion()
				volume := siteA.nodes[0].openVolume().ID
				rollBackA, rollBackB := siteA.copyDisks(siteA.members), siteB.copyDisks(siteB.members)
				siteB.deleteRange(volume, 1, 2)
				_, mark := siteA.requestLease(protocol.Subscription{}, waitTimeout)
				for _, n := range slices.Concat(siteA.nodes[2:], siteB.nodes) {
					n.stop()
				}
				rollBackA()
				rollBackB()
				siteB.startMembers(siteB.members)
				siteA.startMembers(siteA.members)
				isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume, Cursor: mark}, 3*time.Second)
				require.False(t, isGranted)
				siteA.requireNoLease()
				siteB.requireNoLease()
				endRefusal(siteA)
				siteA.requireFirstLease(volume)
				siteB.requireFirstLease(volume)

				time.Sleep(time.Minute) // the next power loss is an ordinary one
				for _, n := range slices.Concat(siteA.nodes[2:], siteB.nodes) {
					n.stop()
				}
				siteA.stopDirectory()
				siteB.stopDirectory()
				siteB.startMembers(siteB.members)
				siteA.startMembers(siteA.members)
				siteA.requireFirstLease(volume)
			})
		})
	}
}
