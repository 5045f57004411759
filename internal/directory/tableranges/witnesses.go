package tableranges

import (
	"bytes"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Each range after the first is witnessed by the gateways that write it, and by one shard of the nodes. They present its
// first key too, so a directory that has lost a split records it again.

const (
	// minShardNodeCount is the least mean number of nodes in a shard, unless there is only one.
	minShardNodeCount = 16
	maxShardCount     = 256
	// maxUnrecordedCount bounds the presented ranges that wait for a record.
	maxUnrecordedCount = 1 << 16
)

// rangeWitnesses needs the coordinator's mutex.
type rangeWitnesses struct {
	// session and cursor are those of protocol.RangeWitnesses.
	session, cursor uint64
	// shardCount is a power of two. rangesByShard is for maxShardCount.
	shardCount    uint64
	rangesByShard [maxShardCount][]*tableRange
	unrecorded    map[protocol.RangeID]*tableRange
}

func newRangeWitnesses() rangeWitnesses {
	return rangeWitnesses{session: rand.Uint64() | 1, cursor: 1, shardCount: 1, unrecorded: map[protocol.RangeID]*tableRange{}}
}

func (w *rangeWitnesses) newRange(firstKey []byte) *tableRange {
	return &tableRange{record: protocol.RangeRecord{FirstKey: firstKey}, marks: protocol.RangeMarks{FirstKey: firstKey}, witnessedAt: w.cursor}
}

// adoptRange returns the state of a range that is being recorded, with what the nodes have presented.
func (w *rangeWitnesses) adoptRange(firstKey []byte) *tableRange {
	id := protocol.GetRangeID(firstKey)
	r := w.unrecorded[id]
	if delete(w.unrecorded, id); r == nil {
		r = w.newRange(firstKey)
	}
	if len(firstKey) > 0 {
		w.rangesByShard[id%maxShardCount] = append(w.rangesByShard[id%maxShardCount], r)
	}
	return r
}

func (w *rangeWitnesses) raiseMarks(r *tableRange, added protocol.TableWitness) {
	previous := r.marks.Witness
	r.marks.Witness = mergeWitnesses(previous, added)
	r.hasNewMarks = r.hasNewMarks || r.marks.Witness != previous
	if r.marks.Witness.SharedVersion != previous.SharedVersion || r.marks.Witness.LatestWrite != previous.LatestWrite {
		w.cursor++
		r.witnessedAt = w.cursor
	}
}

// removeCheckedWrites moves them to the range's marks.
func (w *rangeWitnesses) removeCheckedWrites(r *tableRange) {
	for key, presented := range r.presented {
		if r.hasChecked(presented.LatestWrite) {
			w.raiseMarks(r, presented)
			delete(r.presented, key)
		}
	}
}

func (c *Coordinator) countWitnessShards() {
	nodeCount := uint64(0)
	c.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			if !node.Removed {
				nodeCount++
			}
		}
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.witnesses.shardCount = 1 << (bits.Len64(min(max(nodeCount/minShardNodeCount, 1), maxShardCount)) - 1)
}

// ExchangeRangeWitnesses takes those of a node's heartbeat, and returns those of the response.
func (c *Coordinator) ExchangeRangeWitnesses(nodeName string, request protocol.RangeWitnesses) protocol.RangeWitnesses {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w := &c.witnesses
	for _, marks := range request.Marks[:min(len(request.Marks), protocol.MaxPresentedRanges)] {
		if r := c.findPresentedRange(marks.FirstKey); r != nil {
			w.raiseMarks(r, protocol.TableWitness{SharedVersion: marks.Witness.SharedVersion})
			if write := marks.Witness.LatestWrite; !r.hasChecked(write) {
				r.presented.addPresented(protocol.TableWitness{LatestWrite: write})
			}
		}
	}
	if request.Session != w.session { // a later write would replace the evidence that the node has yet to present
		return protocol.RangeWitnesses{Session: w.session}
	}
	response := protocol.RangeWitnesses{Session: w.session, Cursor: w.cursor}
	for shard := uint64(protocol.HashTableKey([]byte(nodeName))) % w.shardCount; shard < maxShardCount; shard += w.shardCount {
		for _, r := range w.rangesByShard[shard] {
			if own := r.marks.Witness; r.witnessedAt > request.Cursor && own.SharedVersion > 0 {
				response.Marks = append(response.Marks, protocol.RangeMarks{FirstKey: r.marks.FirstKey, Witness: protocol.TableWitness{SharedVersion: own.SharedVersion, LatestWrite: own.LatestWrite}})
			}
		}
	}
	return response
}

// findPresentedRange returns nil for an invalid firstKey.
func (c *Coordinator) findPresentedRange(firstKey []byte) *tableRange {
	id, unrecorded := protocol.GetRangeID(firstKey), c.witnesses.unrecorded
	if protocol.CheckSplitKey(firstKey) != nil {
		return nil
	} else if r := c.rangesByID[id]; r != nil {
		return r
	}
	if unrecorded[id] == nil && len(unrecorded) < maxUnrecordedCount {
		unrecorded[id] = c.witnesses.newRange(firstKey)
	}
	return unrecorded[id]
}

// HasUnrecordedRanges reports whether a node has seen a split that the directory lacks.
func (c *Coordinator) HasUnrecordedRanges() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.witnesses.unrecorded) > 0
}

// commitPresentedRanges has no effect while the directory grants no lease, or is being restored.
func (c *Coordinator) commitPresentedRanges() error {
	if meta := c.options.State.GetMeta(); !c.HasUnrecordedRanges() || c.checkHistory() != nil || !meta.IsImported() && meta.Origin == 0 || meta.ClusterVersion < cluster.Version6 {
		return nil
	}
	if _, err := c.commitUpdate(c.planFirstRange); err != nil {
		return err
	}
	_, err := c.commitUpdate(func() (update state.UpdateTableRanges, _ error) {
		for _, r := range slices.SortedFunc(maps.Values(c.witnesses.unrecorded), func(left, right *tableRange) int { return bytes.Compare(left.record.FirstKey, right.record.FirstKey) }) {
			index, _ := c.searchRanges(r.record.FirstKey)
			voters := slices.DeleteFunc(slices.Clone(c.ranges[index-1].record.Members), func(member protocol.RangeMember) bool { return !member.IsVoter })
			if update.Ranges = append(update.Ranges, protocol.RangeRecord{FirstKey: r.record.FirstKey, Members: voters}); len(update.Ranges) == protocol.MaxPresentedRanges {
				break
			}
		}
		return update, nil
	})
	return err
}
