package tableranges

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rangemap"
)

// A range without a group gets an empty one, which merges from the peer or from a restore. It serves once it covers the
// range's marks, or an operator has accepted their loss. All such ranges proceed at the same time.

const (
	coverageTimeout = 2 * time.Second
	// restoreRegistrationDelay lets all running processes report before a restore places its ranges.
	restoreRegistrationDelay = 3 * protocol.HeartbeatInterval
)

// isGroupLost reports whether no lease of the group is left, and it lacks a quorum of copies or has had no leader for the
// grace period.
func (c *Coordinator) isGroupLost(r *tableRange) bool {
	voterCount, keptCount := 0, 0
	for _, member := range r.record.Members {
		if member.IsVoter {
			if voterCount++; !c.isReplicaLost(r, member.Name) && !c.processes[member.Name].replicas[protocol.GetRangeID(r.record.FirstKey)].isEmpty {
				keptCount++
			}
		}
	}
	silence := time.Since(r.reportedAt)
	return silence >= protocol.TableLeaseWait && keptCount <= voterCount/2 || silence >= 3*protocol.TableLeaseWait+c.options.RepairGrace || c.isAbandoned(r)
}

// isAbandoned reports whether the range is given up, and no running replica has a copy from which it could continue.
func (c *Coordinator) isAbandoned(r *tableRange) bool {
	return r.isGivenUp && !slices.ContainsFunc(r.record.Members, func(member protocol.RangeMember) bool {
		known := c.processes[member.Name]
		replica, exists := known.replicas[protocol.GetRangeID(r.record.FirstKey)]
		return known.isLive() && exists && !replica.isEmpty && replica.failedAt.IsZero() && replica.generation == r.record.History.Generation
	})
}

// GiveUpRanges serves protocol.GiveUpTableRanges. It skips the ranges that may still have a lease, or that a split is about to create.
func (c *Coordinator) GiveUpRanges() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isInWiderGroup := func(*tableRange) bool { return false }
	for _, r := range c.ranges {
		if r.hasLeader() {
			isInWiderGroup = func(upper *tableRange) bool { return r.leader.Bounds.CanSplitAt(upper.record.FirstKey) }
		} else if time.Since(r.reportedAt) >= protocol.TableLeaseWait && !r.isGivenUp && !isInWiderGroup(r) {
			r.isGivenUp = true
			c.options.Logger.Warn("an operator has given up the unavailable replicas of a range of the name table", "range", protocol.FormatRangeKey(r.record.FirstKey))
		}
	}
	return c.checkHistory()
}

// planGroup returns the record of a range's next group, and counts its replicas.
func (p *plan) planGroup(previous protocol.RangeRecord, storedBytes int64) (protocol.RangeRecord, error) {
	founded := &tableRange{record: protocol.RangeRecord{FirstKey: previous.FirstKey, History: protocol.GroupHistory{Generation: previous.History.Generation + 1}}, mergedBytes: storedBytes}
	founded.record.Members = convertSelection(selectHosts(p.listCandidates(founded, nil, storedBytes), false))
	if count, expected := len(founded.record.Members), min(len(previous.Members), ReplicaCount)/2+1; count < expected {
		return founded.record, fmt.Errorf("%d processes can take a replica now, expected at least %d", count, expected)
	}
	p.countReplicas(founded, 1)
	return founded.record, nil
}

// replaceGroup needs a peer that covers the recorded marks, unless the range is abandoned. The old copies stay until the
// new group serves.
func (c *Coordinator) replaceGroup(r *tableRange) {
	ctx, cancel := context.WithTimeout(c.term, coverageTimeout)
	defer cancel()
	c.mutex.Lock()
	marks, isAbandoned := r.marks, c.isAbandoned(r)
	c.mutex.Unlock()
	peer, err := rangemap.Call(ctx, c.peerRanges, marks.FirstKey, protocol.CheckTableCoverage, marks)
	isReplaced := false
	if err == nil || isAbandoned {
		isReplaced, err = c.commitUpdate(func() (update state.UpdateTableRanges, _ error) {
			if r.hasLeader() || !c.isGroupLost(r) || r.marks.Witness != marks.Witness || isAbandoned && !c.isAbandoned(r) {
				return update, nil
			}
			record, err := c.newPlan().planGroup(r.record, peer.StoredBytes)
			if err != nil {
				return update, err
			}
			update.Ranges, r.mergedBytes = append(update.Ranges, record), peer.StoredBytes
			return update, c.checkHistory()
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.isBeingReplaced, r.replacementProblem = false, ""; err != nil {
		r.replacementProblem = err.Error()
	} else if isReplaced {
		r.target = nil
		c.options.Logger.Warn("a range of the name table has lost its group; a new one merges from the other site", "range", protocol.FormatRangeKey(marks.FirstKey))
	}
}

// FoundRanges serves protocol.FoundTableRanges. A repeat with the same keys has no effect.
func (c *Coordinator) FoundRanges(ctx context.Context, firstKeys [][]byte) error {
	for index, key := range firstKeys {
		if index == 0 && len(key) > 0 || index > 0 && (protocol.CheckSplitKey(key) != nil || bytes.Compare(firstKeys[index-1], key) >= 0) {
			return errcode.Errorf(errcode.Invalid, "first key %d is %q, expected ascending keys of objects after an empty one", index, key)
		}
	}
	meta := c.options.State.GetMeta()
	if meta.IsImported() || meta.Origin != 0 {
		return errcode.Errorf(errcode.Conflict, "the directory is in service")
	}
	if _, err := c.commitUpdate(func() (state.UpdateTableRanges, error) { return c.planEmbeddedRange(meta) }); err != nil { // the table servers can register from now on
		return err
	}
	if wakeup.Sleep(ctx, restoreRegistrationDelay); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	_, err := c.commitUpdate(func() (update state.UpdateTableRanges, _ error) {
		first := c.ranges[0].record
		if first.History.Generation > 0 {
			if !slices.EqualFunc(c.ranges, firstKeys, func(r *tableRange, key []byte) bool { return bytes.Equal(r.record.FirstKey, key) }) {
				return update, errcode.Errorf(errcode.Conflict, "an interrupted restore has left the ranges of another backup")
			}
			return update, nil
		}
		p := c.newPlan()
		for _, first.FirstKey = range firstKeys {
			record, err := p.planGroup(first, 0)
			if err != nil {
				return update, errcode.Errorf(errcode.Unavailable, "%v", err)
			}
			update.Ranges, p.spares = append(update.Ranges, record), selectSpareHosts(slices.Collect(maps.Values(p.hosts)))
		}
		return update, c.checkHistory()
	})
	return err
}
