package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// acceptSession serves protocol.OpenTableSession.
func (l *leader) acceptSession(ctx context.Context, request protocol.TableSessionRequest) (protocol.TableSessionResponse, error) {
	err := l.confirmLeadership(ctx)
	meta := l.machine.GetMeta()
	switch {
	case err != nil:
	case !request.Bounds.Equals(l.bounds):
		err = l.followPeerBounds(ctx, request)
	case meta.PeerMark.Epoch != request.Sender.Epoch && meta.PeerMark == request.Checked:
		if err = cmp.Or(l.checkPeerDirectory(ctx, request.Directory), l.checkPeerGroup(meta.PeerGroup, request.Group)); err == nil {
			accept := state.AcceptPeer{Checked: request.Checked, Mark: request.Sender}
			if l.GetClusterVersion() >= cluster.Version6 {
				accept.Group = request.Group
			}
			meta, err = l.commitCommand(state.Command{AcceptPeer: &accept})
			l.otherPeerSeenAt.Store(nil)
			l.peerRanges.RecordLeader(l.firstKey, request.Address)
			if err == nil {
				l.epochChangedAt.Store(new(time.Now()))
				l.sender.RecordPeerHistory(request.Sender.Epoch)
			}
		}
	}
	return protocol.TableSessionResponse{Receiver: meta.Mark, SenderMark: meta.PeerMark, MergePosition: meta.MergePosition}, err
}

// checkPeerGroup delays a group that replaces accepted, until no replica of that one has a lease. They would not see the
// writes that the new group confirms.
func (l *leader) checkPeerGroup(accepted, presented protocol.PeerGroup) error {
	if !accepted.IsLeased || presented.ID == accepted.ID && presented.MembershipVersion >= accepted.MembershipVersion {
		return nil
	}
	l.otherPeerSeenAt.CompareAndSwap(nil, new(time.Now()))
	if seenAt := l.otherPeerSeenAt.Load(); seenAt == nil || time.Since(*seenAt) < protocol.TableLeaseWait {
		return errcode.Errorf(errcode.Conflict, "the sender's group replaces one whose table servers may still have a lease")
	}
	return nil
}

// importRows serves protocol.PushTableRows.
func (l *leader) importRows(ctx context.Context, push protocol.TablePush) (none protocol.TablePushResponse, err error) {
	meta := l.machine.GetMeta()
	if push.ReceiverEpoch != l.epoch || meta.Mark.Epoch != l.epoch || push.Sender.Epoch != meta.PeerMark.Epoch {
		return none, state.ErrEpochEnded
	}
	l.requiredVersion.RaiseTo(max(push.RequiredVersion, min(push.RowVersion, meta.RowVersion)))
	if err = l.deleteTrimmedRows(ctx, push); err == nil && (push.HasEntries || push.Page != nil) {
		meta, err = l.commitNewerRows(ctx, state.Import{Sender: push.Sender, Page: push.Page}, push.Rows, push.IsRepair)
	}
	if err == nil && push.IsCaughtUp {
		l.peerConfirmedVersion.Store(push.ConfirmedVersion)
		l.isCaughtUp.Store(true)
		err = l.commitVerification(drawNonzeroID())
	}
	response := protocol.TablePushResponse{Receiver: meta.Mark, IsFull: l.isFull(), IsReserveFull: l.isReserveFull()}
	if err == nil && push.NeedsLog { // outlasts the call, in case the sender is lost for good
		response.LogResult = l.logRows(context.WithoutCancel(ctx), push.Rows, redundantLogTimeout)
	}
	if err == nil {
		l.recordImport(push, response.LogResult)
	}
	return response, err
}

// commitNewerRows commits command with those of rows that are newer than this group's. isRepair is as in protocol.TablePush.
func (l *leader) commitNewerRows(ctx context.Context, command state.Import, rows []protocol.TableRow, isRepair bool) (state.Meta, error) {
	var hashes []uint64
	var distinctRows []protocol.TableRow
	indexByDigest := map[string]int{}
	for _, row := range rows {
		if row.CoveredMark.Epoch != 0 {
			command.Rows = append(command.Rows, row)
			continue
		}
		digest := state.GetKeyDigest(row)
		if len(digest) != state.KeyDigestBytes {
			return state.Meta{}, errcode.Errorf(errcode.Invalid, "a row has no key and a digest of %d bytes, expected %d", len(digest), state.KeyDigestBytes)
		}
		if index, isRepeated := indexByDigest[string(digest)]; !isRepeated {
			indexByDigest[string(digest)] = len(distinctRows)
			distinctRows, hashes = append(distinctRows, row), append(hashes, binary.BigEndian.Uint64(digest))
		} else if row.Version > distinctRows[index].Version {
			distinctRows[index] = row
		}
	}
	unlock, err := l.locks.lockKeys(ctx, hashes...)
	if err != nil {
		return state.Meta{}, err
	}
	defer unlock()
	err = l.viewWithPermit(ctx, func(view state.View) error {
		meta, err := l.machine.ReadMeta(view)
		for _, row := range distinctRows {
			isSettled := row.Version <= meta.TrimmedVersion && (!row.IsDeleted || row.IsTrimmable) && !isRepair
			wasLost := command.Page != nil && meta.VersionGaps.FindVersion(row.Version) >= 0
			if err == nil && (!isSettled || wasLost) {
				err = addIfNewer(view, l.bounds, &command, row)
			}
		}
		return err
	})
	if err != nil {
		return state.Meta{}, err
	}
	return l.commitCommand(state.Command{Import: &command})
}

func addIfNewer(view state.View, bounds protocol.RangeBounds, command *state.Import, row protocol.TableRow) error {
	previous, err := view.GetRow(row.Key)
	if err != nil || previous.Version >= row.Version {
		return err
	}
	if tombstoneVersion, err := view.GetTombstoneVersion(row); err != nil || tombstoneVersion >= row.Version {
		return err
	}
	command.Rows = append(command.Rows, row)
	if bounds.OwnsRow(row) {
		command.AddedRowCount += countAddedRows(previous, row)
	}
	return nil
}

// runMerge ends the merge of a new or rolled-back group, once the peer's full scan has arrived.
func (l *leader) runMerge() {
	for meta := l.machine.GetMeta(); !meta.IsMerged() && l.lifetime.Err() == nil; meta = l.machine.GetMeta() {
		if state.IsScanComplete(meta.MergePosition) {
			err := l.finishMerge()
			if err == nil {
				l.options.Logger.Info("merged the other site's names", "row_count", l.machine.GetMeta().RowCount)
				return
			}
			l.options.Logger.Debug("cannot finish the merge", "error", err)
		}
		wakeup.Sleep(l.lifetime, pair.PollInterval)
	}
}

// finishMerge needs no locks, because neither writes nor pushes precede its end.
func (l *leader) finishMerge() error {
	if err := l.revertAbandonedWrites(); err != nil {
		return err
	}
	peer := l.options.Endpoint.Site.GetPeer()
	for _, prefix := range [][]byte{{protocol.GarbageKeyPrefix, byte(peer)}, makeChangePrefix(peer)} {
		if err := l.removeFinishedGarbage(prefix); err != nil && errcode.GetCode(err) != errcode.NamesLost {
			return err
		}
	}
	for position := []byte{}; position != nil && l.lifetime.Err() == nil; {
		command := state.Import{Sender: l.machine.GetMeta().PeerMark}
		err := l.viewState(func(view state.View) (err error) {
			command.Rows, position, err = view.FindDeletedRows(position, pair.MaxPageBytes)
			return err
		})
		if command.AddedRowCount = -int64(len(command.Rows)); err == nil && len(command.Rows) > 0 {
			_, err = l.commitCommand(state.Command{Import: &command})
		}
		if err != nil {
			return err
		}
	}
	_, err := l.commitCommand(state.Command{FinishMerge: &state.FinishMerge{Incarnation: drawNonzeroID()}})
	return err
}
