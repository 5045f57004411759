package tableranges

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// All nodes witness the first range, and collect the garbage of all. Their heartbeats go to the directory, which relays both.

const (
	// maxPresentedCount bounds the witnesses that wait for the first range's leader. Nodes repeat theirs every second.
	maxPresentedCount = 256
	// maxGarbageRanges is for one heartbeat.
	maxGarbageRanges = 8
)

// nodeWitnesses has the latest presented marks, by the epochs of Mark and of LatestWrite.
type nodeWitnesses map[[2]uint64]protocol.TableWitness

func (n *nodeWitnesses) addPresented(presented protocol.TableWitness) {
	if *n == nil {
		*n = nodeWitnesses{}
	}
	key := [2]uint64{presented.Mark.Epoch, presented.LatestWrite.Mark.Epoch}
	if previous, exists := (*n)[key]; exists || len(*n) < maxPresentedCount {
		merged := mergeWitnesses(previous, presented)
		merged.IsWitness = previous.IsWitness || presented.IsWitness
		(*n)[key] = merged
	}
}

func (n *nodeWitnesses) listPresented() []protocol.TableWitness {
	return slices.SortedFunc(maps.Values(*n), func(left, right protocol.TableWitness) int {
		return cmp.Or(cmp.Compare(left.Mark.Epoch, right.Mark.Epoch), cmp.Compare(left.LatestWrite.Version, right.LatestWrite.Version))
	})
}

func (n *nodeWitnesses) takePresented() []protocol.TableWitness {
	presented := n.listPresented()
	*n = nil
	return presented
}

// mergeWitnesses takes the Mark of added, unless that is zero or an earlier one of the same epoch.
func mergeWitnesses(merged, added protocol.TableWitness) protocol.TableWitness {
	if added.Mark.Epoch != 0 && (added.Mark.Epoch != merged.Mark.Epoch || added.Mark.Index > merged.Mark.Index) {
		merged.Mark = added.Mark
	}
	if added.LatestWrite.Version > merged.LatestWrite.Version {
		merged.LatestWrite = added.LatestWrite
	}
	merged.SharedVersion = max(merged.SharedVersion, added.SharedVersion)
	return merged
}

// hasChecked reports whether the leader has found that the group covers write.
func (r *tableRange) hasChecked(write protocol.TableWriteMark) bool {
	return write.Version == 0 || slices.ContainsFunc(r.leader.CheckedWrites, func(checked protocol.TableWriteMark) bool {
		return checked.Mark.Epoch == write.Mark.Epoch && checked.Version >= write.Version
	})
}

// ExchangeWitness takes a heartbeat's witness and returns that of the response. A node keeps its write until the group
// has checked it.
func (c *Coordinator) ExchangeWitness(presented protocol.TableWitness) protocol.TableWitness {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes.addPresented(presented)
	r := c.rangesByID[0]
	if r == nil || !r.hasLeader() || r.leader.Witness.Mark.Epoch == 0 {
		return presented.CountStaleHeartbeat()
	}
	response, write := r.leader.Witness, presented.LatestWrite
	if response.IsWitness = true; !r.hasChecked(write) {
		response.LatestWrite = write
	}
	return response
}

// TakeGarbageRanges returns protocol.HeartbeatResponse.GarbageRanges.
func (c *Coordinator) TakeGarbageRanges() (firstKeys [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.dueRanges) > 0 && len(firstKeys) < maxGarbageRanges; c.dueRanges = c.dueRanges[1:] {
		firstKeys, c.dueRanges[0].isGarbageDue = append(firstKeys, c.dueRanges[0].record.FirstKey), false
	}
	return firstKeys
}
