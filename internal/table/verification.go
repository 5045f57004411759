package table

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// After each recovery in which it may have lost entries, a group reads nothing until its leader has verified the history:
// by the peer's pushes, or by a witness (pair.Witness). A mark that the history lacks starts a merge instead.

const (
	stepInterval = time.Second
)

var (
	errNoLeader   = errcode.Errorf(errcode.Unavailable, "the name table has no leader")
	errNotMerged  = protocol.ErrTableNotMerged
	errUnverified = errcode.Errorf(errcode.Unavailable, "the name table is checking whether it was rolled back")
	errRolledBack = errors.New("the name table was rolled back")
)

// checkHistory returns nil if a state with meta has every acknowledged write, given a read barrier before it.
func (m *member) checkHistory(meta state.Meta) error {
	return cmp.Or(m.checkVerification(meta), checkRowVersion(meta, 0))
}

// checkVerification is checkHistory without a loss in both sites, during which the group still needs its witnesses.
func (m *member) checkVerification(meta state.Meta) error {
	switch status := m.group.GetStatus(); {
	case status.StuckIndex != 0: // its read barriers do not cover all committed commands
		return errcode.Errorf(errcode.Unavailable, "this member cannot apply command %d of the name table", status.StuckIndex)
	case meta.IsFenced:
		return errFenced
	case !meta.IsMerged():
		return errNotMerged
	case !meta.IsVerified(status.BranchTerm):
		return errUnverified
	}
	return nil
}

// runGuard runs on every member.
func (m *member) runGuard(ctx context.Context) {
	if (pair.Guard{Group: m.group, History: m, Witness: m.witness, BarrierTimeout: stepInterval, Logger: m.options.Logger}).Run(ctx) {
		m.stop(errAbandonedState)
	}
}

// IsReplaced implements pair.History.
func (m *member) IsReplaced(ctx context.Context) bool {
	if !m.hasRanges.Load() {
		return m.isOtherGroupRecorded(ctx)
	}
	own, order := m.getHistory(), m.getOrder()
	return order.IsServing && own.Generation == order.Record.History.Generation && own.GroupID != 0 && own.GroupID != order.Record.History.GroupID
}

// CanRestoreLoss implements pair.History. It holds once the directory has recovered with the same processes, or reaches the other site.
func (m *member) CanRestoreLoss(context.Context) bool {
	if !m.group.GetStatus().Recovering {
		return false
	} else if !m.hasRanges.Load() {
		return m.options.Directory.GetGroup().GetStatus().Leader != ""
	}
	orders := m.orders.Load()
	return orders.IsLinkUp && time.Since(orders.receivedAt) < cutOffTimeout
}

// ResolveDivergence implements pair.History.
func (m *member) ResolveDivergence(ctx context.Context, status consensus.Status) error {
	if slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Diverged }) {
		return m.sendAttestation(ctx, false)
	}
	return nil
}

// NeedsCheck implements pair.History.
func (m *member) NeedsCheck() bool { return !m.CanAttest() }

// CanAttest implements pair.History.
func (m *member) CanAttest() bool { return m.checkVerification(m.machine.GetMeta()) == nil }

// CheckMarks implements pair.History. The leader checks them (runVerification).
func (m *member) CheckMarks(ctx context.Context) error {
	switch status := m.group.GetStatus(); {
	case status.StuckIndex != 0:
		return m.ResolveDivergence(ctx, status)
	case m.options.IsUnattended || m.orders.Load().AreDisksConfirmed || m.witness.IsWitness():
		return m.sendAttestation(ctx, true)
	}
	return nil
}

func (m *member) sendAttestation(ctx context.Context, isWitness bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepInterval)
	defer cancel()
	attestation := protocol.TableAttestation{FirstKey: m.firstKey, Name: m.group.GetStatus().Name, Witness: protocol.TableWitness{Mark: m.machine.GetMeta().Mark, IsWitness: isWitness}}
	isAbandoned, err := callOwnGroup(ctx, m.Table, m.firstKey, protocol.AttestTable, attestation)
	if isAbandoned && m.group.GetStatus().Leader == "" {
		m.stop(errAbandonedState)
	}
	return err
}

// checkAttestation serves protocol.AttestTable. A diverged member keeps its state until the other site has supplied
// whatever the group lost.
func (l *leader) checkAttestation(ctx context.Context, attestation protocol.TableAttestation) (bool, error) {
	l.evidence.addWitness(attestation.Witness)
	if err := l.confirmLeadership(ctx); err != nil {
		return false, err
	}
	isDiverged := slices.ContainsFunc(l.group.GetStatus().Members, func(member consensus.MemberStatus) bool {
		return member.Name == attestation.Name && member.Diverged
	})
	return isDiverged && l.sender.GetStatus().ConfirmedBy.History != 0 && l.checkHistory(l.machine.GetMeta()) == nil, nil
}

// witnessEvidence collects the marks that runVerification has not checked yet.
type witnessEvidence struct {
	mutex sync.Mutex
	// byEpoch has the latest mark of each epoch, and whether any of its holders is a witness.
	byEpoch map[uint64]protocol.TableWitness
}

func (e *witnessEvidence) addWitness(added protocol.TableWitness) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.byEpoch == nil {
		e.byEpoch = map[uint64]protocol.TableWitness{}
	}
	latest := e.byEpoch[added.Mark.Epoch]
	if latest.IsWitness = latest.IsWitness || added.IsWitness; added.Mark.Index > latest.Mark.Index {
		latest.Mark = added.Mark
	}
	e.byEpoch[added.Mark.Epoch] = latest
}

func (e *witnessEvidence) takeWitnesses() (byEpoch map[uint64]protocol.TableWitness) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	byEpoch, e.byEpoch = e.byEpoch, nil
	return byEpoch
}

// runVerification trusts a witness only after all nodes have had the time to present their marks. Their heartbeats go
// to the directory's leader, which passes them on.
func (l *leader) runVerification() {
	hasWitness := false
	for leadsDirectorySince := time.Now(); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, stepInterval/2) {
		waited, isDirectoryVerified := time.Duration(l.nodeContact.Load()), l.orders.Load().IsVerified
		if directory := l.options.Directory; !l.hasRanges.Load() {
			if !directory.GetGroup().GetStatus().IsLeader {
				leadsDirectorySince = time.Now()
			}
			waited, isDirectoryVerified = time.Since(leadsDirectorySince), directory.IsVerified()
		}
		meta := l.machine.GetMeta()
		for _, presented := range l.evidence.takeWitnesses() {
			// A merge has replaced the marks of earlier incarnations.
			if presented.Mark.Incarnation == meta.Mark.Incarnation && meta.IsMerged() {
				if err := l.checkWitnessMark(presented.Mark, meta); err != nil {
					l.endEpoch(err)
					return
				}
				hasWitness = hasWitness || presented.IsWitness
			}
		}
		if err := l.checkWriteMarks(); err != nil {
			l.options.Logger.Debug("cannot check the writes that the nodes have seen", "error", err)
		}
		if l.commitRequirement() == nil && waited >= pair.MarkTimeout && isDirectoryVerified && !l.lacksSplit() {
			l.hasAwaitedNodes.Store(true)
		}
		isUnverified := errors.Is(l.checkHistory(meta), errUnverified)
		if isUnverified && hasWitness && waited >= pair.MarkTimeout {
			_ = l.commitVerification(drawNonzeroID()) // repeated in the next step
		}
		needsOperator := isUnverified && !hasWitness && waited >= pair.MarkTimeout+pair.ConfirmationDelay
		if l.awaitsConfirmation.Swap(needsOperator) != needsOperator && needsOperator {
			l.options.Logger.Error("the name table serves no read", "reason", protocol.DescribeUnconfirmedDisks(l.options.Endpoint.Site))
		}
	}
}

// lacksSplit reports whether the group is from before a split that its site has seen. Only its halves can check their marks.
func (l *leader) lacksSplit() bool {
	return l.isWiderThan(l.getOrder().End) || !l.hasRanges.Load() && (l.options.Directory.HasUnrecordedRanges() || l.options.Directory.HasTableRanges())
}

// awaitsNodeMarks reports whether the group has restarted, and neither its peer nor its nodes could have revealed a
// rollback yet. It sends nothing meanwhile, because two groups with old disks would verify each other. After a restart
// of both sites, the directory's verification shows that most nodes of one have presented their marks.
func (l *leader) awaitsNodeMarks() bool {
	branch := l.machine.GetMeta().VerifiedBranch
	return branch != nil && *branch != l.branchTerm && !l.hasAwaitedNodes.Load()
}

// checkWitnessMark saves the read barrier of checkMark for the usual mark.
func (l *leader) checkWitnessMark(mark protocol.TableMark, meta state.Meta) error {
	if mark.Epoch == l.epoch && meta.Mark.Epoch == l.epoch {
		return nil
	}
	return l.checkMark(l.lifetime, mark, "a process of this site")
}

// checkMark ends the epoch with errRolledBack if the group does not cover a mark that holder has seen, unless a whole merge
// is still to come.
func (l *leader) checkMark(ctx context.Context, mark protocol.TableMark, holder string) error {
	if err := l.confirmLeadership(ctx); err != nil {
		return err
	}
	meta := l.machine.GetMeta()
	if !meta.IsMerged() && len(meta.MergePosition) == 0 {
		return nil
	}
	return l.viewState(func(view state.View) error {
		if isCovered, err := view.CoversMark(mark); err != nil || isCovered {
			return err
		}
		l.options.Logger.Warn("the name table has lost committed state, and merges the other site's names", "holder", holder, "epoch", mark.Epoch, "index", mark.Index)
		l.endEpoch(errRolledBack)
		return errRolledBack
	})
}

// commitVerification also gives a verified group its first state.Meta.ContinuityID, once cluster version 6 is committed.
func (l *leader) commitVerification(continuityID uint64) (err error) {
	if l.GetClusterVersion() < cluster.Version6 {
		continuityID = 0
	}
	if meta := l.machine.GetMeta(); meta.IsMerged() && (!meta.IsVerified(l.branchTerm) || meta.ContinuityID == 0 && continuityID != 0) && !l.lacksSplit() {
		_, err = l.commitCommand(state.Command{Verify: &state.Verify{BranchTerm: l.branchTerm, ContinuityID: continuityID}})
	}
	return err
}

// presentWitness takes what a node or the directory has seen of the group. It returns the write that the node has to present next.
func (r *replica) presentWitness(presented protocol.TableWitness) protocol.TableWriteMark {
	r.requiredVersion.RaiseTo(max(presented.SharedVersion, presented.LatestWrite.Version))
	l := r.getLeader()
	if l == nil {
		return presented.LatestWrite
	}
	if presented.Mark.Incarnation != 0 {
		l.evidence.addWitness(presented)
	}
	return l.writeMarks.exchangeMark(presented.LatestWrite)
}

// ConfirmDisks takes an operator's statement that the site's disks are current, which makes each member a witness.
func (t *Table) ConfirmDisks() {
	for _, r := range t.replicas.list() {
		if m := r.member.Load(); m != nil {
			m.witness.RecordEvidence(m.witness.CountPauses())
		}
	}
}
