package directory

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A leader that reaches some processes of the other site, and some nodes, may still lack a connection that it needs:
// to or from the other leader, or many of its nodes.

const (
	// maxSilence is the time without a node's heartbeat, or the other leader's push, after which the leader suspects itself.
	maxSilence = 3 * protocol.HeartbeatInterval / 2
	// callbackSampleSize bounds each list of a protocol.ProbeCallbacksRequest.
	callbackSampleSize = 16
	// minAdvantageDuration outlasts an election in the other site, and a node's start.
	minAdvantageDuration = 2 * time.Second
	// maxComparisonInterval spaces the comparisons while they find no better member.
	maxComparisonInterval = 8 * time.Second
	// nodeHandoverInterval prevents flapping if every member misses other nodes.
	nodeHandoverInterval = 10 * time.Minute
)

func (l *leader) callPeerMemberBack(ctx context.Context, address string) (protocol.Empty, error) {
	return l.options.PeerDirectory.CallMemberBack(ctx, address)
}

// probeCallbacks serves protocol.ProbeCallbacks.
func (d *Directory) probeCallbacks(ctx context.Context, request protocol.ProbeCallbacksRequest) (protocol.CallbackCounts, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*reachTimeout)
	defer cancel()
	var calls sync.WaitGroup
	startCalls := func(method protocol.Method[string, protocol.Empty], endpoints []cluster.Endpoint) *atomic.Int64 {
		var count atomic.Int64
		for _, endpoint := range endpoints[:min(len(endpoints), callbackSampleSize)] {
			calls.Go(func() {
				if _, err := rpc.Call(ctx, d.options.Client, endpoint, method, d.options.Endpoint.Address); err == nil {
					count.Add(1)
				}
			})
		}
		return &count
	}
	peerLeaders := startCalls(protocol.CallPeerMemberBack, d.options.PeerDirectory.ListMembers())
	connected, disconnected := startCalls(protocol.CallMemberBack, request.Connected), startCalls(protocol.CallMemberBack, request.Disconnected)
	calls.Wait()
	return protocol.CallbackCounts{HasPeerLeader: peerLeaders.Load() > 0, Connected: int(connected.Load()), Disconnected: int(disconnected.Load())}, nil
}

// watchConnectivity transfers leadership to a member that has been better connected for minAdvantageDuration.
func (l *leader) watchConnectivity() {
	if !l.upgrades.AwaitVersion(l.term, cluster.OldestWritableVersion) {
		return
	}
	betterSince := map[string]time.Time{}
	var comparedAt, changedAt time.Time
	var previous connectivity
	for ; l.term.Err() == nil; wakeup.Sleep(l.term, reachTimeout/2) {
		current := l.getConnectivity()
		if current.hasPeerLeader != previous.hasPeerLeader || len(current.disconnected) > len(previous.disconnected) {
			changedAt = time.Now()
		}
		if previous = current; current.hasPeerLeader && len(current.disconnected) < current.getMinNodeGain() {
			clear(betterSince)
			continue
		}
		if len(betterSince) == 0 && time.Since(comparedAt) < min(time.Since(changedAt)/2, maxComparisonInterval) {
			continue
		}
		comparedAt = time.Now()
		better := l.listBetterConnectedMembers(current)
		maps.DeleteFunc(betterSince, func(name string, _ time.Time) bool { return !slices.Contains(better, name) })
		for _, name := range better {
			if since, exists := betterSince[name]; !exists {
				betterSince[name] = comparedAt
			} else if time.Since(since) >= minAdvantageDuration {
				l.handOverForConnectivity(name, current)
				clear(betterSince)
				break
			}
		}
	}
}

func (l *leader) handOverForConnectivity(successor string, current connectivity) {
	l.options.Logger.Warn("another member is better connected; transferring leadership", "successor", successor,
		"has_peer_leader", current.hasPeerLeader, "disconnected_node_count", len(current.disconnected))
	if l.state.Group.TransferLeadership(l.term, successor); current.hasPeerLeader && l.term.Err() != nil {
		l.nodeHandoverAt = time.Now()
	}
}

// connectivity is what the leader's own work shows about its connections.
type connectivity struct {
	hasPeerLeader           bool
	connected, disconnected []cluster.Endpoint
}

func (l *leader) getConnectivity() (c connectivity) {
	pushedAt := l.pushedAt.Load()
	c.hasPeerLeader = l.sender.GetStatus().IsUp() && pushedAt != nil && time.Since(*pushedAt) < maxSilence
	c.connected, c.disconnected = l.SplitNodesByConnection(maxSilence)
	return c
}

// getMinNodeGain returns the number of nodes that is worth a handover.
func (c connectivity) getMinNodeGain() int { return max((len(c.connected)+len(c.disconnected))/10, 1) }

// estimateNodeGain returns how many more nodes the member with other would have as leader than the one with own.
func (c connectivity) estimateNodeGain(own, other protocol.CallbackCounts) int {
	extrapolate := func(count int, nodes []cluster.Endpoint) int {
		return count * len(nodes) / max(min(len(nodes), callbackSampleSize), 1)
	}
	return extrapolate(other.Disconnected-own.Disconnected, c.disconnected) + extrapolate(other.Connected, c.connected) - len(c.connected)
}

func sampleElements[Element any](elements []Element, count int) []Element {
	rand.Shuffle(len(elements), func(left, right int) { elements[left], elements[right] = elements[right], elements[left] })
	return elements[:min(len(elements), count)]
}

// listBetterConnectedMembers returns them in random order, so that the two sites do not keep choosing the same pairs.
func (l *leader) listBetterConnectedMembers(current connectivity) (names []string) {
	request := protocol.ProbeCallbacksRequest{
		Connected: sampleElements(current.connected, callbackSampleSize), Disconnected: sampleElements(current.disconnected, callbackSampleSize),
	}
	ctx, cancel := context.WithTimeout(l.term, 3*reachTimeout)
	defer cancel()
	var own protocol.CallbackCounts
	var probe sync.WaitGroup
	probe.Go(func() { own, _ = l.probeCallbacks(ctx, request) })
	others := callVoters(ctx, l, protocol.ProbeCallbacks, request)
	probe.Wait()
	hasPeerLeader := current.hasPeerLeader || own.HasPeerLeader
	for _, name := range slices.Sorted(maps.Keys(others)) {
		other := others[name]
		nodeGain, minGain := current.estimateNodeGain(own, other), current.getMinNodeGain()
		// A member without any node would transfer the leadership back.
		gainsPeerLeader := other.HasPeerLeader && !hasPeerLeader && (other.Connected > 0 || nodeGain >= 0)
		gainsNodes := nodeGain >= minGain && (other.HasPeerLeader || !own.HasPeerLeader) && time.Since(l.nodeHandoverAt) >= nodeHandoverInterval
		if gainsPeerLeader || gainsNodes {
			names = append(names, name)
		}
	}
	return sampleElements(names, len(names))
}
