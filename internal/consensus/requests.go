package consensus

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	maxPendingProposals = 8192
	readRetryTicks      = 2
)

var (
	errOutcomeUnknown = errcode.Errorf(errcode.Unavailable, "leadership ended before the proposal was applied; it may still commit")
	errOverloaded     = errcode.Errorf(errcode.Overloaded, "too many proposals are waiting to commit")
)

// completion receives the outcome of a proposal, exactly once.
type completion func(result any, err error)

type proposal struct {
	command  []byte
	complete completion
}

// proposeCommands appends a non-empty batch of commands, or refuses all of them.
func (c *core) proposeCommands(batch []proposal) {
	entries := make([]*raftpb.Entry, len(batch))
	for index, proposed := range batch {
		entries[index] = &raftpb.Entry{Data: proposed.command}
	}
	err := c.appendEntries(entries)
	for _, proposed := range batch {
		if err != nil {
			proposed.complete(nil, err)
		} else {
			c.proposals = append(c.proposals, proposed.complete)
		}
	}
}

func (c *core) appendEntries(entries []*raftpb.Entry) error {
	if c.leaderTerm == 0 {
		return errcode.ErrNotLeader
	}
	if status := c.node.BasicStatus(); status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		return errcode.ErrNotLeader
	}
	if c.isReconfiguring || len(c.proposals)+len(entries) > maxPendingProposals { // recovery.go explains the former
		return errOverloaded
	}
	if c.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.id), Entries: entries}) != nil {
		return errOverloaded // maxUncommittedBytes is reached
	}
	return nil
}

// completeProposals needs no proposal IDs: the entries of leaderTerm are this member's proposals, in order.
// results has one element for each command in entries.
func (c *core) completeProposals(entries []*raftpb.Entry, results []any) {
	for _, entry := range entries {
		var result any
		if isCommand(entry) {
			result, results = results[0], results[1:]
		}
		if entry.GetTerm() != c.leaderTerm {
			continue
		}
		if entry.GetType() == raftpb.EntryConfChange {
			c.isReconfiguring = false
		}
		c.proposals[0](result, nil)
		c.proposals[0], c.proposals = nil, c.proposals[1:]
	}
}

func (c *core) abandonProposals() {
	for _, complete := range c.proposals {
		complete(nil, errOutcomeUnknown)
	}
	c.proposals, c.isReconfiguring = nil, false
}

// readRound is a read barrier in progress. It is retried until it succeeds, across leaders.
type readRound struct {
	token  []byte
	sentAt int
	// index is the leader's commit index at some time after the round began, or zero if not yet known.
	index uint64
	// confirmedIDs have answered a stuck member.
	confirmedIDs []uint64
	complete     func()
}

// startRead calls complete once all entries that are committed now are applied. c.read must be nil.
func (c *core) startRead(complete func()) {
	token := binary.LittleEndian.AppendUint64(nil, c.random.Uint64())
	c.read = &readRound{token: token, sentAt: c.now - readRetryTicks, complete: complete}
	c.retryRead()
}

func (c *core) retryRead() {
	if c.read == nil || c.now-c.read.sentAt < readRetryTicks {
		return
	}
	switch {
	case c.stuckIndex != 0:
		c.read.sentAt = c.now
		c.broadcastReport()
		c.confirmRead(c.id, c.read.token)
	case c.node != nil && c.read.index == 0:
		c.read.sentAt = c.now
		c.node.ReadIndex(c.read.token)
	}
}

func (c *core) advanceRead(states []raft.ReadState) {
	round := c.read
	if round == nil {
		return
	}
	for _, state := range states {
		if round.index == 0 && bytes.Equal(state.RequestCtx, round.token) {
			round.index = state.Index
		}
	}
	if round.index != 0 && round.index <= c.applied.Entry.Index {
		c.read = nil
		round.complete()
	}
}
