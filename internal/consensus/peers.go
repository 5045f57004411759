package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Errors with which Run ends.
var (
	// ErrRefused means that the data directory is a copy of a live member's, or belongs to another group.
	ErrRefused = errors.New("the group refuses this member")
	// ErrRemoved means that the member's name was removed from the group.
	ErrRemoved = errors.New("this member was removed from the group")
)

const (
	maxPeers = 64
	// refusalTicks is how long a member is refused before it stops. It exceeds liveTicks, for which a member
	// that has moved is mistaken for a clone.
	refusalTicks = 2 * liveTicks
)

// peer is a live process. It need not be in the applied membership. No two have the same name.
type peer struct {
	Member
	id      uint64
	heardAt int
	// report is the latest one that was made after this member's start, or nil.
	report *report
	// reportedEntry is the last one that the process had applied at report.
	reportedEntry entryID
	// hasExcludedEntry is the result of excludesEntry for its latest envelope.
	hasExcludedEntry bool
	// The indexes are also from that envelope.
	appliedIndex, durableIndex uint64
}

func (c *core) findPeer(id uint64) *peer {
	for _, known := range c.peers {
		if known.id == id {
			return known
		}
	}
	return nil
}

func (c *core) findPeerByName(name string) *peer {
	for _, known := range c.peers {
		if known.Name == name {
			return known
		}
	}
	return nil
}

// recordPeer returns nil if there are too many peers.
func (c *core) recordPeer(incoming *envelope) *peer {
	known := c.findPeerByName(incoming.Sender.Name)
	if known == nil {
		c.peers = slices.DeleteFunc(c.peers, func(renamed *peer) bool { return renamed.id == incoming.From })
		if len(c.peers) >= maxPeers {
			return nil
		}
		known = &peer{}
		c.peers = append(c.peers, known)
	}
	if known.id != incoming.From {
		*known = peer{Member: incoming.Sender, id: incoming.From}
	}
	known.heardAt, known.hasExcludedEntry = c.now, c.excludesEntry(incoming.Applied, incoming.Term)
	known.appliedIndex, known.durableIndex = incoming.Applied.Index, incoming.DurableIndex
	return known
}

func (c *core) expirePeers() {
	c.peers = slices.DeleteFunc(c.peers, func(known *peer) bool { return c.now-known.heardAt > liveTicks })
}

// findAddress prefers the address that a member announces to the committed one, so that a group whose members
// have all moved can elect the leader that commits the new addresses.
func (c *core) findAddress(id uint64) (string, bool) {
	if known := c.findPeer(id); known != nil {
		return known.Address, true
	}
	record, isMember := c.applied.Membership.findByID(id)
	return record.Address, isMember
}

// admitEnvelope reports whether incoming needs further processing. It consumes refusals, and envelopes from this
// process or from a refused or removed sender.
func (c *core) admitEnvelope(incoming *envelope) bool {
	if incoming.Sender == c.self {
		return false // a seed is another address of this process
	}
	if incoming.Refusal != "" {
		c.recovery.refusals.recordRefusal(incoming.Sender.Address, incoming.Refusal, c.now)
		return false
	}
	reason := c.findRefusalReason(incoming)
	if reason == "" && !c.applied.Membership.isRemoved(incoming.From) {
		return true
	}
	switch {
	case incoming.Report == nil:
	case reason == "":
		c.sendReport(incoming.Sender.Address, false, nil) // tells the sender of its removal
	default:
		refusal := c.newEnvelope()
		refusal.Refusal = reason
		c.network.sendEnvelope(incoming.Sender.Address, refusal)
	}
	return false
}

func (c *core) findRefusalReason(incoming *envelope) string {
	if incoming.Group.conflictsWith(c.applied.Membership.Group) {
		return "its data directory belongs to another group"
	}
	holder := c.self
	if known := c.findPeerByName(incoming.Sender.Name); known != nil {
		holder = known.Member
	}
	if holder.Name == incoming.Sender.Name && holder.Address != incoming.Sender.Address {
		return fmt.Sprintf("member %q is already running at %s", holder.Name, holder.Address)
	}
	return ""
}

// refusalLog tracks an uninterrupted period of refusals.
type refusalLog struct {
	// lastAt has the time of the latest refusal from each address.
	lastAt  map[string]int
	firstAt int
	reason  string
}

func (r *refusalLog) recordRefusal(address, reason string, now int) {
	if r.countRefusers(now) == 0 {
		*r = refusalLog{lastAt: map[string]int{}, firstAt: now}
	}
	r.lastAt[address], r.reason = now, reason
}

func (r *refusalLog) countRefusers(now int) int {
	maps.DeleteFunc(r.lastAt, func(_ string, at int) bool { return now-at > electionTicks })
	return len(r.lastAt)
}

// checkRefusals stops a recovering member that more processes refuse than accept.
func (c *core) checkRefusals() error {
	refusals := &c.recovery.refusals
	if refusals.countRefusers(c.now) > len(c.listReporters()) && c.now-refusals.firstAt >= refusalTicks {
		return fmt.Errorf("%w: %s", ErrRefused, refusals.reason)
	}
	return nil
}

func (c *core) listReporters() []string {
	var names []string
	for _, known := range c.peers {
		if known.report != nil {
			names = append(names, known.Name)
		}
	}
	return names
}

// adoptName gives a member whose name the group does not know the name under which its address was added.
func (c *core) adoptName() {
	if c.applied.Membership.hasName(c.self.Name) {
		return
	}
	newest := c.listPossibleMemberships()[0]
	for _, record := range newest.Members {
		if record.Address == c.self.Address && !newest.hasName(c.self.Name) && c.findPeerByName(record.Name) == nil {
			c.logger.Info("taking the name under which this address is in the group", "member", record.Name)
			c.self.Name = record.Name
		}
	}
}

// warnIfExcluded tells the operator what a member that takes no part in the group is waiting for.
func (c *core) warnIfExcluded() {
	if c.node == nil {
		c.logger.Warn("waiting for reports from more members; a restarted member needs 3 of the other 4, or 2 and the other site; "+
			"if those are lost for good, see \"haystore directory recover --help\"",
			"reporters", c.listReporters(), "seeds", c.seeds, "has_state", c.applied.Entry.Index != 0)
	} else if !c.listPossibleMemberships()[0].hasName(c.self.Name) {
		c.logger.Warn("waiting for an administrator to add this name to the group", "name", c.self.Name)
	}
}

func (c *core) newEnvelope() *envelope {
	return &envelope{
		Key: c.key, Group: c.applied.Membership.Group, From: c.id, Sender: c.self, Epochs: c.epochs,
		Applied: c.applied.Entry, Term: c.hard.Term, DurableIndex: c.durableIndex,
	}
}

func (c *core) sendReport(address string, isQuery bool, readToken []byte) {
	outgoing := c.newEnvelope()
	outgoing.Query, outgoing.ReadToken = isQuery, readToken
	outgoing.Report = &report{
		Term:         c.hard.Term,
		LastEntry:    c.log.getLastEntry(),
		AppliedIndex: c.applied.Entry.Index,
		Membership:   c.applied.Membership,
		Pending:      c.listPendingMemberships(),
		Recovering:   c.isRecovering(),
		StuckIndex:   c.stuckIndex,
		IsLeader:     c.isRaftLeader(),
		IsConfirmed:  c.recovery.isConfirmed,
		DivergedIDs:  c.listDivergedIDs(),
		Takeover:     c.takeover,
	}
	c.network.sendEnvelope(address, outgoing)
}

// broadcastReport reports to every address at which a member may be. During recovery, and for the read barrier of a
// stuck member, it asks for replies.
func (c *core) broadcastReport() {
	var readToken []byte
	if c.stuckIndex != 0 && c.read != nil {
		readToken = c.read.token
	}
	addresses := slices.Clone(c.seeds)
	for _, known := range c.peers {
		addresses = append(addresses, known.Address)
	}
	for _, candidate := range c.listPossibleMemberships() {
		for _, record := range candidate.Members {
			addresses = append(addresses, record.Address)
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != c.self.Address {
			c.sendReport(address, c.isRecovering() || readToken != nil, readToken)
		}
	}
}
