package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// A split is one command of one group, which also begins an epoch. Two groups have a session only with equal bounds, and the
// wider one splits at the other's. So boundaries only accumulate, in any order. The same rule splits a peer that was cut off,
// a group on old disks, and the empty group of a rebuilt site.

const (
	// maxPause bounds how long requests wait for the epoch that follows a split.
	maxPause = 2 * time.Second
	// minEpochAge separates splits and transfers of leadership, so that one write does not wait for two.
	minEpochAge = 1200 * time.Millisecond
	// maxInheritanceAge is for how long after a split its proposer may vouch for the upper half.
	maxInheritanceAge = 10 * time.Second
)

var errOtherBounds = errcode.Errorf(errcode.Conflict, "the sender's group has yet to split as the receiver's has")

// splitRequest ends an epoch.
type splitRequest struct{ key []byte }

func (splitRequest) Error() string { return "the range is splitting" }

// splitProposal is what the proposer of a split knows.
type splitProposal struct {
	origin     uint64
	isVerified bool
}

// forkOrigin describes the split that has created a replica in this process. It is zero for any other replica.
type forkOrigin struct {
	leader string
	// verifiedAt is set if this process has proposed the split in a verified group.
	verifiedAt time.Time
}

// pause makes requests wait, for at most maxPause.
type pause struct {
	current atomic.Pointer[context.Context]
	cancel  atomic.Pointer[context.CancelFunc]
}

func (p *pause) begin() {
	ctx, cancel := context.WithTimeout(context.Background(), maxPause)
	p.end()
	p.cancel.Store(&cancel)
	p.current.Store(&ctx)
}

func (p *pause) end() {
	if cancel := p.cancel.Swap(nil); cancel != nil {
		p.current.Store(nil)
		(*cancel)()
	}
}

func (p *pause) wait(ctx context.Context) {
	if current := p.current.Load(); current != nil {
		select {
		case <-(*current).Done():
		case <-ctx.Done():
		}
	}
}

// splitRange serves protocol.SplitTableRange. Its repeat in the upper half returns once the other site has split too.
func (l *leader) splitRange(ctx context.Context, request protocol.RangeKey) (none protocol.Empty, _ error) {
	if err := cmp.Or(protocol.CheckSplitKey(request.Key), l.sender.AwaitContact(ctx)); err != nil || bytes.Equal(request.Key, l.firstKey) {
		return none, err
	}
	if err := cmp.Or(l.checkHistory(l.machine.GetMeta()), l.sender.CheckLink()); err != nil {
		return none, err
	}
	if err := l.awaitMinEpochAge(ctx); err != nil {
		return none, err
	}
	return none, l.requestSplit(ctx, request.Key)
}

// awaitMinEpochAge returns once neither group has begun an epoch for minEpochAge, or after twice as long.
func (l *leader) awaitMinEpochAge(ctx context.Context) error {
	for range 2 {
		if delay := minEpochAge - time.Since(*l.epochChangedAt.Load()); delay > 0 {
			wakeup.Sleep(ctx, delay)
		}
	}
	return context.Cause(ctx)
}

// followPeerBounds takes a request with other bounds. It always returns an error.
func (l *leader) followPeerBounds(ctx context.Context, request protocol.TableSessionRequest) error {
	for _, key := range [][]byte{request.Bounds.FirstKey, request.Bounds.End} {
		if len(key) > 0 && l.bounds.CanSplitAt(key) {
			if err := cmp.Or(protocol.CheckSplitKey(key), l.checkPeerDirectory(ctx, request.Directory)); err != nil {
				return err
			}
			l.peerRanges.RecordLeader(key, request.Address)
			return l.requestSplit(ctx, key)
		}
	}
	return errOtherBounds
}

// requestSplit ends the epoch. It always returns an error, so that handleAsLeader repeats the call.
func (l *leader) requestSplit(ctx context.Context, key []byte) error {
	if version := l.GetClusterVersion(); version < cluster.Version6 {
		return errcode.Errorf(errcode.UpgradePending, "a split needs cluster version %d, and the committed one is %d", cluster.Version6, version)
	}
	if !l.hasRanges.Load() {
		if _, err := l.sendReport(ctx); err != nil {
			return err
		}
		l.reportSignal.Notify()
	}
	if l.lifetime.Err() == nil {
		l.splitPause.begin()
		l.endEpoch(splitRequest{key})
	}
	return errRepeatedAfterSplit
}

// proposeSplit returns nil unless cause is a splitRequest.
func (m *member) proposeSplit(cause error) *state.Split {
	request, isRequested := errors.AsType[splitRequest](cause)
	if !isRequested {
		return nil
	}
	status, meta := m.group.GetStatus(), m.machine.GetMeta()
	split := &state.Split{Key: request.key, Origin: drawNonzeroID(), Leader: status.Name}
	for _, member := range status.Members {
		if member.Voter {
			split.Founders = append(split.Founders, protocol.Founder{ID: member.ID, Name: member.Name, Address: member.Address})
		}
	}
	m.proposedSplit.Store(&splitProposal{origin: split.Origin, isVerified: meta.IsVerified(status.BranchTerm) && checkRowVersion(meta, m.requiredVersion.Load()) == nil})
	return split
}

// announceSplit makes the followers apply the split before the next heartbeat would, and the directory record it.
func (m *member) announceSplit(ctx context.Context) {
	m.reportSignal.Notify()
	_ = m.group.AwaitReadBarrier(ctx) // fails only if the epoch has ended
	m.options.Logger.Info("split the range", "new_replica", replicaKey{id: protocol.GetRangeID(m.machine.GetMeta().Bounds.End)}.formatName())
}

// createFork implements state.Machine.CreateFork. After an error the member keeps both halves, and is stuck.
func (m *member) createFork(batch *pebble.Batch, split state.Split, editState func(*pebble.Batch) error) (err error) {
	m.hasRanges.Store(true)
	m.reportSignal.Notify()
	r := m.newReplica(split.Key, 0)
	r.fork.leader = split.Leader
	if proposal := m.proposedSplit.Load(); proposal != nil && proposal.origin == split.Origin {
		if r.forkPause.begin(); proposal.isVerified {
			r.fork.verifiedAt = time.Now()
		}
	}
	if existing := m.replicas.findByFirstKey(split.Key); existing != nil && existing.key == r.key && existing.isEmpty() {
		existing.stopRunning()
		m.removeData(existing.dataDirectory)
	}
	m.startReplica(r, func() (isCreated bool) {
		isCreated, err = m.group.CreateFork(batch, consensus.Fork{DataDirectory: r.dataDirectory, Origin: split.Origin, Founders: split.Founders, EditState: editState})
		return isCreated
	})
	return err
}

// inheritVerification lets the upper half serve at once. The process has run since it saw the verified state that was split.
func (l *leader) inheritVerification() {
	if meta := l.machine.GetMeta(); l.branchTerm == 0 && time.Since(l.fork.verifiedAt) < maxInheritanceAge {
		if !meta.IsVerified(state.ForkBranch) { // it has merged since the split
			meta.ContinuityID = drawNonzeroID()
		}
		_ = l.commitVerification(meta.ContinuityID) // otherwise the peer or a witness verifies the group
	}
}

// runRecount removes the rows that a split has left of other ranges, and then counts the rest.
func (l *leader) runRecount() {
	for ; l.lifetime.Err() == nil && l.machine.GetMeta().NeedsRecount; wakeup.Sleep(l.lifetime, commitRetryDelay) {
		if err := cmp.Or(l.pruneForeignRows(), l.lifetime.Err()); err != nil {
			l.options.Logger.Debug("cannot count the rows after a split", "error", err)
		}
	}
}

func (l *leader) pruneForeignRows() error {
	for position := []byte{}; position != nil && l.lifetime.Err() == nil; {
		var prune state.Prune
		err := l.viewState(func(view state.View) (err error) {
			prune.Keys, position, err = view.ListForeignKeys(position, pair.MaxPageBytes)
			return err
		})
		if err == nil && len(prune.Keys) > 0 {
			_, err = l.commitCommand(state.Command{Prune: &prune})
		}
		if err != nil {
			return err
		}
	}
	last := state.Prune{IsLast: true}
	err := l.viewState(func(view state.View) error {
		meta, err := view.GetMeta()
		last.AddedRowCount = -meta.RowCount // later commands count their own changes
		return cmp.Or(err, view.VisitRowSizes(l.lifetime, nil, func(key []byte, _ int) bool {
			if !protocol.IsHistoryKey(key) {
				last.AddedRowCount++
			}
			return true
		}))
	})
	if err == nil {
		_, err = l.commitCommand(state.Command{Prune: &last})
	}
	return err
}

// checkCoverage serves protocol.CheckTableCoverage.
func (l *leader) checkCoverage(ctx context.Context, marks protocol.RangeMarks) (protocol.TableStatus, error) {
	if err := cmp.Or(l.confirmLeadership(ctx), l.checkLease()); err != nil {
		return protocol.TableStatus{}, err
	}
	return l.describeGroup(), l.viewState(func(view state.View) error {
		meta, metaErr := view.GetMeta()
		lossVersion, lossErr := view.GetLossVersion()
		write := marks.Witness.LatestWrite
		isCovered, err := view.CoversMark(write.Mark)
		if err == nil && !isCovered && write.Version > lossVersion {
			err = protocol.ErrNamesLost
		}
		return cmp.Or(metaErr, lossErr, l.checkHistory(meta), checkRowVersion(meta, marks.Witness.SharedVersion), err)
	})
}
