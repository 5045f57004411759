package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A group that has lost too many members restarts only on an operator's order, which ForceRecovery stores on one disk.
// That member collects reports for takeoverTicks and then names the survivor with the newest log. The survivor
// commits its whole log and demotes all other members to learners, which the usual reconciliation promotes again.

const takeoverTicks = 15 * electionTicks

// takeoverOrder is valid only while the log of ID ends with LastEntry, so it takes effect once.
type takeoverOrder struct {
	ID        uint64  `cbor:"ID"`
	LastEntry entryID `cbor:"LastEntry"`
}

// ForceRecovery makes a stopped member restart its group from the members that are running shortly after its next
// start. It has no effect if those elect a leader by themselves.
func ForceRecovery(dataDirectory string) error {
	// Opening for writing would create a database where there is none.
	if err := ReadStoppedMember(dataDirectory, func(StoppedMember) error { return nil }); err != nil {
		return err
	}
	storage, err := openStorage(vfs.Default, dataDirectory, DefaultConfig(), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return errors.Join(storage.saveForcedRecovery(true), storage.db.Close())
}

// ForceRecovery is that of a running member. It does not block, and does not outlast the process.
func (g *Group) ForceRecovery() {
	go func() {
		_ = g.submitTask(context.Background(), func() error { // fails only if the member has ended
			g.core.isRecoveryForced = true
			return nil
		})
	}()
}

// advanceTakeover is called on each tick.
func (c *core) advanceTakeover() error {
	if c.hasLeader() {
		if !c.isRecoveryForced {
			return nil
		}
		c.isRecoveryForced, c.takeover = false, takeoverOrder{}
		return c.storage.saveForcedRecovery(false)
	}
	own := takeoverOrder{ID: c.id, LastEntry: c.log.getLastEntry()}
	newest, isOrdered := own, false
	for _, known := range c.peers {
		if known.report == nil || known.isStuck() { // a stuck member obeys no order
			continue
		}
		isOrdered = isOrdered || known.report.Takeover == own
		// Equal logs are ordered by ID, so that several forced members name the same survivor.
		if cmp.Or(compareEntries(known.report.LastEntry, newest.LastEntry), cmp.Compare(newest.ID, known.id)) > 0 {
			newest = takeoverOrder{ID: known.id, LastEntry: known.report.LastEntry}
		}
	}
	if c.isRecoveryForced && c.now%takeoverTicks == 0 {
		index := slices.IndexFunc(c.peers, func(known *peer) bool {
			return known.isStuck() && compareEntries(known.report.LastEntry, newest.LastEntry) > 0
		})
		if index < 0 {
			c.takeover = newest
		} else {
			c.logger.Error("forced recovery waits, because a stuck member has the newest log; stop it to continue without its entries", "member", c.peers[index].Name)
		}
	}
	if isOrdered || c.takeover == own {
		return c.takeOverGroup()
	}
	return nil
}

// takeOverGroup makes this member the only voter.
func (c *core) takeOverGroup() error {
	term, current := c.hard.Term, c.applied.Membership
	for _, pending := range c.listPendingMemberships() {
		current = pending
	}
	for _, known := range c.peers {
		if known.report != nil {
			term = max(term, known.report.Term)
		}
	}
	for _, other := range c.listPossibleMemberships() {
		current.Version = max(current.Version, other.Version)
	}
	records := []memberRecord{{ID: c.id, Member: c.self, Voter: true}}
	for _, record := range current.Members {
		if record.Voter && record.ID != c.id {
			records = append(records, memberRecord{ID: record.ID, Member: record.Member})
		}
	}
	last := entryID{Term: term + c.drawTermJump(), Index: c.log.getLastEntry().Index}
	entries := make([]*raftpb.Entry, len(records))
	for position, record := range records {
		change := current.planUpdate(record)
		current = change.next
		last.Index++
		entries[position] = encodeChange(change)
		entries[position].Term, entries[position].Index = new(last.Term), new(last.Index)
	}
	c.logger.Warn("forced recovery: continuing from this member's log, as the only voter", "last_index", last.Index)
	c.hard, c.recovery = hardState{Term: last.Term, Vote: c.id, Commit: last.Index}, recovery{}
	if err := errors.Join(c.storage.saveLog(c.hard, entries, true), c.log.Append(entries)); err != nil {
		return fmt.Errorf("save forced membership: %w", err)
	}
	if err := c.startRaft(); err != nil {
		return err
	}
	return c.flush()
}
