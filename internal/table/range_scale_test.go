package table_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// modelRange is a group that follows its orders at once, and has a new mark in every report.
type modelRange struct {
	bounds  protocol.RangeBounds
	members []protocol.RangeMember
	version uint64
}

func (r *modelRange) newReport(name string, index uint64) protocol.ReplicaReport {
	report := protocol.ReplicaReport{ID: protocol.GetRangeID(r.bounds.FirstKey), History: protocol.GroupHistory{Generation: 1, GroupID: 1}}
	if r.members[0].Name == name {
		report.Leader = &protocol.LeaderReport{Bounds: r.bounds, Term: 1, MembershipVersion: r.version, IsVerified: true, Status: protocol.TableStatus{Leader: name}}
		report.Leader.Witness.Mark = protocol.TableMark{Incarnation: 1, Epoch: 1, Index: index}
		report.Leader.Witness.SharedVersion, report.Leader.Witness.LatestWrite = index, protocol.TableWriteMark{Mark: report.Leader.Witness.Mark, Version: index}
		for _, member := range r.members {
			report.Leader.Status.Members = append(report.Leader.Status.Members, protocol.DirectoryMember{Name: member.Name, Address: member.Address, Voter: true, Live: true})
		}
	}
	return report
}

// BenchmarkDirectoryWithManyRanges has models of 4,100 table servers in 100 racks report 3,300 ranges to a directory of one
// member, and then as many nodes witness them. The CPU time includes the callers'. Run it with -benchtime 1x.
func BenchmarkDirectoryWithManyRanges(b *testing.B) {
	const serverCount, rangeCount, rackCount = 4100, 3300, 100
	pair := tabletest.StartPair(b, rpctest.NewMemoryCluster(b), 1)
	pair.SplitRange("a", "")
	directory, ranges := pair.NewMemberClient(cluster.SiteA), map[protocol.RangeID]*modelRange{}
	newMember := func(index int) protocol.RangeMember {
		return protocol.RangeMember{Name: fmt.Sprint(protocol.TableServerPrefix, index), Address: fmt.Sprint("server:", index)}
	}
	makeKey := func(index int) []byte {
		switch index {
		case rangeCount:
			return nil
		case 0:
			return tabletest.MakeObjectKey("a", "")
		}
		return tabletest.MakeObjectKey("photos", fmt.Sprintf("%06d", index))
	}
	var ordered []*modelRange
	for index := range rangeCount { // all start on a quarter of the servers
		added := &modelRange{bounds: protocol.RangeBounds{FirstKey: makeKey(index), End: makeKey(index + 1)}, version: 1}
		for offset := range 5 {
			added.members = append(added.members, newMember((index+offset)%1000))
		}
		ranges[protocol.GetRangeID(added.bounds.FirstKey)], ordered = added, append(ordered, added)
	}
	var origin cluster.Incarnation
	sendReport := func(server int, replicas []protocol.ReplicaReport) (protocol.TableOrders, error) {
		member := newMember(server)
		return rpc.CallDirectory(b.Context(), directory, protocol.ReportTableReplicas, protocol.TableReport{
			Server: protocol.TableServer{Name: member.Name, Address: member.Address, Machine: member.Name, Rack: fmt.Sprint(server % rackCount)},
			Build:  cluster.GetBuild(), AvailableBytes: 1 << 40, Origin: origin, Replicas: replicas,
		})
	}
	waittest.WaitUntil(b, "the directory answers", func() bool {
		orders, err := sendReport(0, nil)
		origin = orders.Origin
		return err == nil
	})
	for index, listed := range ordered {
		_, err := sendReport(index%1000, []protocol.ReplicaReport{listed.newReport(listed.members[0].Name, 1)})
		require.NoError(b, err)
	}
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	moveCount, maxReplicaCount, roundCPUTime := 0, 0, time.Duration(0)
	for round, stableCount := uint64(2), 0; stableCount < 8; round++ {
		startedAt, startCPUTime, reports := time.Now(), getCPUTime(), map[string][]protocol.ReplicaReport{}
		for _, listed := range ordered {
			for _, member := range listed.members {
				reports[member.Name] = append(reports[member.Name], listed.newReport(member.Name, round))
			}
		}
		var calls errgroup.Group
		calls.SetLimit(64)
		responses := make([]protocol.TableOrders, serverCount)
		for server := range serverCount {
			calls.Go(func() (err error) {
				responses[server], err = sendReport(server, reports[newMember(server).Name])
				return err
			})
		}
		require.NoError(b, calls.Wait())
		stableCount, maxReplicaCount = stableCount+1, 0
		for server, orders := range responses {
			maxReplicaCount = max(maxReplicaCount, len(reports[newMember(server).Name]))
			for _, order := range orders.Ranges {
				moved := ranges[protocol.GetRangeID(order.Record.FirstKey)]
				if added := slices.DeleteFunc(slices.Clone(order.Target), func(member protocol.RangeMember) bool { return protocol.HasRangeMember(moved.members, member.Name) }); len(added) > 0 {
					moved.members, moved.version, moveCount, stableCount = order.Target, moved.version+1, moveCount+len(added), 0
				}
			}
		}
		time.Sleep(protocol.HeartbeatInterval - time.Since(startedAt))
		roundCPUTime = getCPUTime() - startCPUTime
		b.ReportMetric(float64(round), "rounds")
	}
	b.ReportMetric(float64(moveCount), "moves")
	b.ReportMetric(float64(maxReplicaCount), "max-replicas")
	b.ReportMetric(roundCPUTime.Seconds(), "cpu-s/round")

	nodes := newModelNodes(b, pair, serverCount)
	measureHeartbeats := func(phase string) {
		startCPUTime := getCPUTime()
		nodes.sendHeartbeats(b)
		b.ReportMetric((getCPUTime() - startCPUTime).Seconds(), phase+"-heartbeats-cpu-s")
	}
	measureHeartbeats("idle")
	for _, listed := range ordered {
		leader := listed.members[0].Name
		server, err := strconv.Atoi(strings.TrimPrefix(leader, protocol.TableServerPrefix))
		require.NoError(b, err)
		_, err = sendReport(server, []protocol.ReplicaReport{listed.newReport(leader, 1<<20)})
		require.NoError(b, err)
	}
	measureHeartbeats("busy")
	witnessCounts, maxRangeCount := map[string]int{}, 0
	for _, response := range nodes.responses {
		maxRangeCount = max(maxRangeCount, len(response.Marks))
		for _, marks := range response.Marks {
			witnessCounts[string(marks.FirstKey)]++
		}
	}
	require.Len(b, witnessCounts, rangeCount)
	b.ReportMetric(float64(slices.Min(slices.Collect(maps.Values(witnessCounts)))), "min-witnesses")
	b.ReportMetric(float64(maxRangeCount), "max-ranges/node")
}

// modelNodes keep only the last response to each one's heartbeat.
type modelNodes struct {
	directory *rpc.DirectoryClient
	responses []protocol.RangeWitnesses
}

// newModelNodes returns once all have registered, and have the marks of their shards.
func newModelNodes(b *testing.B, pair *tabletest.Pair, count int) *modelNodes {
	nodes := &modelNodes{directory: pair.NewDirectoryClients(cluster.SiteA)[cluster.SiteA], responses: make([]protocol.RangeWitnesses, count)}
	for range 3 {
		nodes.sendHeartbeats(b)
		time.Sleep(2 * protocol.HeartbeatInterval)
	}
	return nodes
}

func (n *modelNodes) sendHeartbeats(b *testing.B) {
	var calls errgroup.Group
	calls.SetLimit(64)
	for index, previous := range n.responses {
		calls.Go(func() error {
			name := fmt.Sprint("node-", index)
			response, err := rpc.CallDirectory(b.Context(), n.directory, protocol.Heartbeat, protocol.HeartbeatRequest{
				Node:  cluster.Node{Name: name, Process: 1, Machine: name, Endpoint: cluster.Endpoint{Address: name + ":1"}},
				Build: cluster.GetBuild(), TableRanges: protocol.RangeWitnesses{Session: previous.Session, Cursor: previous.Cursor},
			})
			n.responses[index] = response.TableRanges
			return err
		})
	}
	require.NoError(b, calls.Wait())
}
