package consensus

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// flush performs the writes, sends and applications that the inputs so far call for.
func (c *core) flush() error {
	for c.node != nil && c.node.HasReady() {
		ready := c.node.Ready()
		c.lease.commitIndex.Store(max(c.hard.Commit, ready.GetCommit()))
		// A leader whose term is already durable writes in parallel with its followers (Raft thesis, 10.2.1).
		sendsFirst := c.leaderTerm != 0 && ready.SoftState == nil && c.node.BasicStatus().GetTerm() == c.leaderTerm
		if sendsFirst {
			c.sendMessages(ready.Messages)
		}
		if err := c.persistReady(ready); err != nil {
			return err
		}
		if !sendsFirst {
			c.sendMessages(ready.Messages)
		}
		wasRemoved := c.applied.Membership.isRemoved(c.id)
		err := c.applyEntries(ready.CommittedEntries)
		if failure, isFailure := errors.AsType[*commandError](err); isFailure {
			err = c.applyEntries(ready.CommittedEntries[:failure.index-c.applied.Entry.Index-1])
			c.becomeStuck(failure)
			return errors.Join(err, c.syncApplied())
		}
		if err != nil {
			return err
		}
		c.node.Advance(ready)
		c.updateLeadership()
		c.advanceRead(ready.ReadStates)
		if !wasRemoved && c.applied.Membership.isRemoved(c.id) {
			return c.handleRemoval(c.applied.Membership)
		}
	}
	return c.syncApplied()
}

func (c *core) persistReady(ready raft.Ready) error {
	hasHardState := !raft.IsEmptyHardState(ready.HardState)
	if hasHardState {
		c.hard = hardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := c.installSnapshot(ready.Snapshot); err != nil {
			return fmt.Errorf("install snapshot: %w", err)
		}
	}
	if !hasHardState && len(ready.Entries) == 0 {
		return nil
	}
	if err := c.storage.saveLog(c.hard, ready.Entries, ready.MustSync); err != nil {
		return fmt.Errorf("save log: %w", err)
	}
	if ready.MustSync {
		c.durableIndex = c.applied.Entry.Index
	}
	return c.log.Append(ready.Entries)
}

func (c *core) installSnapshot(snapshot *raftpb.Snapshot) error {
	var applied appliedState
	if err := cbor.Unmarshal(snapshot.GetData(), &applied); err != nil {
		return err
	}
	hard := c.hard
	hard.Commit = applied.Entry.Index // the entries after the snapshot are not saved yet
	if err := c.storage.installSnapshot(hard, applied); err != nil {
		return err
	}
	c.applied = applied
	c.logger.Info("installed snapshot", "index", applied.Entry.Index)
	return c.log.resetTo(applied.Entry)
}

func (c *core) sendMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		c.observeOutgoing(message)
		address, isKnown := c.findAddress(message.GetTo())
		if !isKnown || c.isWithheld(message) {
			continue
		}
		outgoing := c.newEnvelope()
		outgoing.Raft, outgoing.Lease = &raftMessage{message}, c.prepareLeaseMessage(message)
		if message.GetType() != raftpb.MsgSnap {
			c.network.sendEnvelope(address, outgoing)
			continue
		}
		// Entries may have been applied since Raft asked for the descriptor. It accepts a newer snapshot.
		message.Snapshot = c.describeSnapshot()
		c.network.sendSnapshot(address, outgoing)
	}
}

// isWithheld reports whether message could overwrite, or seem to match, a history that conflicts with this one.
// A silent member gets only heartbeats, whose responses show its history.
func (c *core) isWithheld(message *raftpb.Message) bool {
	known := c.findPeer(message.GetTo())
	if known != nil && !known.hasExcludedEntry {
		return false
	}
	if message.GetType() == raftpb.MsgSnap {
		c.finishSnapshot(message.GetTo(), false)
		return true
	}
	return known != nil || message.GetType() == raftpb.MsgApp
}

// finishSnapshot takes the outcome of network.sendSnapshot.
func (c *core) finishSnapshot(id uint64, isDelivered bool) {
	switch {
	case c.node == nil:
	case isDelivered:
		c.catchUpDeadlines[id] = c.now + catchUpTicks
		c.node.ReportSnapshot(id, raft.SnapshotFinish)
	default:
		c.node.ReportSnapshot(id, raft.SnapshotFailure)
	}
}

func (c *core) applyEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	applied := c.applied
	var commands []*raftpb.Entry
	var changes []*raftpb.ConfChange
	for _, entry := range entries {
		applied.advanceTo(getEntryID(entry))
		c.log.appliedBytes += getEntryBytes(entry)
		if isCommand(entry) {
			commands = append(commands, entry)
		} else if entry.GetType() == raftpb.EntryConfChange {
			change, next, err := decodeChange(entry)
			if err != nil {
				return err
			}
			changes, applied.Membership = append(changes, change), next
		}
	}
	// A removed member stops at once. Were its removal forgotten in a crash, the quorum could be lost with it.
	results, err := c.storage.applyCommands(commands, applied, len(changes) > 0)
	if err != nil {
		return fmt.Errorf("apply entries through %d: %w", applied.Entry.Index, err)
	}
	c.applied = applied
	for _, change := range changes {
		c.node.ApplyConfChange(change)
		c.publishLease()
	}
	c.completeProposals(entries, results)
	return nil
}

// isCommand excludes membership changes and the empty entry that starts a term.
func isCommand(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

func encodeChange(change membershipChange) *raftpb.Entry {
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: &change.kind, NodeId: &change.id, Context: encodeRecord(change.next)}) // it has no field that can be invalid
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}
}

func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, membership, error) {
	change := &raftpb.ConfChange{}
	var next membership
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = cbor.Unmarshal(change.GetContext(), &next)
	}
	if err != nil {
		return nil, next, fmt.Errorf("decode membership in entry %d: %w", entry.GetIndex(), err)
	}
	return change, next, nil
}

// encodeRecord encodes one of this package's plain structs, which cannot fail.
func encodeRecord(record any) []byte {
	encoded, err := cbor.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", record, err))
	}
	return encoded
}
