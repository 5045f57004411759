package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// groupID identifies a group. A field is zero until the member has learned it.
type groupID struct {
	// Origin is a hash of the names given to Bootstrap.
	Origin uint64 `cbor:"Origin"`
	// Nonce is committed by the first leader, so that two groups with the same names differ.
	Nonce uint64 `cbor:"Nonce"`
}

func (g groupID) conflictsWith(other groupID) bool {
	differ := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return differ(g.Origin, other.Origin) || differ(g.Nonce, other.Nonce)
}

// memberRecord is one Raft ID, which belongs to one disk.
type memberRecord struct {
	ID uint64 `cbor:"ID"`
	Member
	Voter bool `cbor:"Voter"`
}

// membership is the replicated configuration. Values are immutable, and each configuration entry of the log
// carries the whole next one.
type membership struct {
	Version uint64         `cbor:"Version"`
	Group   groupID        `cbor:"Group"`
	Members []memberRecord `cbor:"Members"`
	// RemovedIDs are never admitted again.
	RemovedIDs []uint64 `cbor:"RemovedIDs"`
}

func (m membership) findByID(id uint64) (memberRecord, bool) {
	for _, record := range m.Members {
		if record.ID == id {
			return record, true
		}
	}
	return memberRecord{}, false
}

func (m membership) hasName(name string) bool {
	return slices.ContainsFunc(m.Members, func(record memberRecord) bool { return record.Name == name })
}

func (m membership) isVoter(id uint64) bool {
	record, _ := m.findByID(id)
	return record.Voter
}

func (m membership) isRemoved(id uint64) bool { return slices.Contains(m.RemovedIDs, id) }

func (m membership) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, record := range m.Members {
		if record.Voter {
			state.Voters = append(state.Voters, record.ID)
		} else {
			state.Learners = append(state.Learners, record.ID)
		}
	}
	return raftpb.EnsureConfState(state)
}

// membershipChange is a step from one membership to the next. It affects at most one ID.
type membershipChange struct {
	kind raftpb.ConfChangeType
	id   uint64
	next membership
}

// planUpdate adds record, or replaces the one with its ID.
func (m membership) planUpdate(record memberRecord) membershipChange {
	m.Version++
	m.Members = slices.Clone(m.Members)
	if index := slices.IndexFunc(m.Members, func(old memberRecord) bool { return old.ID == record.ID }); index >= 0 {
		m.Members[index] = record
	} else {
		m.Members = append(m.Members, record)
	}
	return membershipChange{kind: record.getAdditionType(), id: record.ID, next: m}
}

func (m membership) planRemoval(id uint64) membershipChange {
	m.Version++
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(record memberRecord) bool { return record.ID == id })
	m.RemovedIDs = append(slices.Clone(m.RemovedIDs), id)
	return membershipChange{kind: raftpb.ConfChangeRemoveNode, id: id, next: m}
}

func (m membership) planNonce(nonce uint64) membershipChange {
	m.Version++
	m.Group.Nonce = nonce
	return membershipChange{kind: raftpb.ConfChangeUpdateNode, next: m}
}

// getAdditionType returns the Raft change that gives the ID its role. Raft ignores it if the ID has that role.
func (r memberRecord) getAdditionType() raftpb.ConfChangeType {
	if r.Voter {
		return raftpb.ConfChangeAddNode
	}
	return raftpb.ConfChangeAddLearnerNode
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }
