package table

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rangemap"
)

const (
	// peerSessionTimeout is short, because the peer's epoch may end before it opens its session.
	peerSessionTimeout = 300 * time.Millisecond
	// keptReceiptCount is how many later writes of a group may precede the repetition of a write.
	keptReceiptCount = 1 << 20
	// receiptTrimCount is how many receipts are trimmed at once.
	receiptTrimCount = 1 << 16
)

// OpenSession implements pair.Source.
func (l *leader) OpenSession(ctx context.Context) (session pair.Session, _ error) {
	l.peerDirectory.SetAddresses(l.options.PeerMembers.ListAddresses())
	peer, err := l.exchangeMarks(ctx)
	switch {
	case err != nil, l.awaitsNodeMarks(): // the peer's pushes need the exchange meanwhile
	case peer.Receiver.Incarnation == 0 && !state.IsScanComplete(peer.MergePosition):
		session.SendPage = func(ctx context.Context) (isLast bool, err error) {
			peer.MergePosition, err = l.sendPage(ctx, peer.Receiver.Epoch, peer.MergePosition)
			return peer.MergePosition == nil, err
		}
	case peer.Receiver.Incarnation != 0 && l.machine.GetMeta().IsMerged(): // this group's merge may revert the entries
		// An earlier epoch may have confirmed entries that this one has lost, so the session repeats all untrimmed ones.
		start, end := l.GetOutboxBounds()
		session.PeerHistory = peer.Receiver.Epoch
		session.FirstSequence, session.PreparePush = start, func(next uint64) (pair.Push, error) {
			status := l.sender.GetStatus()
			isCaughtUp := start == end || status.ConfirmedBy.History == peer.Receiver.Epoch && status.ConfirmedEnd >= end
			position := protocol.PushPosition{Session: protocol.OutboxInterval{Start: start, End: end}}
			return l.preparePush(protocol.TablePush{ReceiverEpoch: peer.Receiver.Epoch, IsCaughtUp: isCaughtUp, Position: position}, next)
		}
	}
	return session, err
}

// exchangeMarks returns once each group has checked the other's mark of it, and has had its epoch accepted.
func (l *leader) exchangeMarks(ctx context.Context) (session protocol.TableSessionResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*pair.GetPushTimeout(0))
	defer cancel()
	meta := l.machine.GetMeta()
	request := protocol.TableSessionRequest{Sender: meta.Mark, Ranges: meta.Ranges, Bounds: meta.Bounds, Directory: l.getIncarnation(), Address: l.options.Endpoint.Address}
	if status := l.group.GetStatus(); l.GetClusterVersion() >= cluster.Version6 {
		request.Group = protocol.PeerGroup{ID: status.GroupID, MembershipVersion: status.MembershipVersion, IsLeased: l.options.Directory == nil}
	}
	if meta.Mark.Epoch != l.epoch {
		return session, state.ErrEpochEnded
	}
	for {
		if session, err = callPeer(ctx, l, protocol.OpenTableSession, request); err != nil {
			return session, err
		} else if session.SenderMark.Epoch == l.epoch {
			break
		}
		if err := l.checkMark(ctx, session.SenderMark, "the other site"); err != nil {
			return session, err
		}
		request.Checked = session.SenderMark
	}
	for deadline := time.Now().Add(peerSessionTimeout); l.machine.GetMeta().PeerMark.Epoch != session.Receiver.Epoch; l.sender.Signal.Wait(ctx, time.Until(deadline)) {
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return session, errors.New("the other site's group has not opened its session")
		}
	}
	return session, nil
}

func callPeer[Request, Response any](ctx context.Context, l *leader, method protocol.Method[Request, Response], request Request) (Response, error) {
	response, err := rangemap.Call(ctx, l.peerRanges, l.firstKey, method, request)
	if ctx.Err() == nil {
		l.peerAnsweredAt.Store(new(time.Now()))
	}
	return response, err
}

// sendPage returns the start of the next page of the full scan, or nil after the last.
func (l *leader) sendPage(ctx context.Context, peerEpoch uint64, start []byte) (next []byte, _ error) {
	push := protocol.TablePush{ReceiverEpoch: peerEpoch, Page: &protocol.TablePage{Start: start}}
	err := l.fillPush(&push, func(view state.View, _ state.Meta) (err error) {
		push.Rows, push.Page.End, err = view.ReadFullScanPage(start, pair.MaxPageBytes)
		return err
	})
	if err == nil {
		_, err = l.sendPush(ctx, push)
	}
	return push.Page.End, err
}

func (l *leader) preparePush(push protocol.TablePush, start uint64) (pair.Push, error) {
	end := start
	err := l.fillPush(&push, func(view state.View, meta state.Meta) (err error) {
		if push.Rows, end, err = view.ReadOutbox(start, pair.MaxPushBytes); err != nil {
			return err
		}
		if push.Position.Entries = (protocol.OutboxInterval{Start: start, End: end}); end == start {
			return nil
		}
		return l.addResponses(&push, view, meta)
	})
	push.HasEntries = end > start
	return pair.Push{End: end, Send: func(ctx context.Context) (pair.Position, error) { return l.sendPush(ctx, push) }}, err
}

// fillPush sets push.Sender to the mark of the view from which readRows reads.
func (l *leader) fillPush(push *protocol.TablePush, readRows func(state.View, state.Meta) error) error {
	return l.viewState(func(view state.View) error {
		meta, err := view.GetMeta()
		if err != nil {
			return err
		}
		if push.Sender = meta.Mark; meta.Mark.Epoch != l.epoch {
			return state.ErrEpochEnded
		}
		push.RowVersion, push.RequiredVersion = meta.RowVersion, max(meta.RequiredVersion, l.requiredVersion.Load())
		if push.NeedsLog = push.Page == nil; push.Page != nil {
			push.Page.IsIncomplete, push.Page.TrimmedVersion = !meta.IsMerged() && !meta.HasKnownLoss, meta.TrimmedVersion
			push.Page.VersionGaps = meta.VersionGaps
		} else if l.checkHistory(meta) == nil {
			push.ConfirmedVersion = l.confirmedVersion.Load()
		}
		return readRows(view, meta)
	})
}

func estimateRowBytes(row protocol.TableRow) int {
	const approximateIDBytes, approximateRowBytes = 60, 60
	return approximateRowBytes + len(row.Key) + len(row.Value) + approximateIDBytes*len(row.ObjectIDs)
}

func (l *leader) sendPush(ctx context.Context, push protocol.TablePush) (pair.Position, error) {
	byteCount := 0
	for _, row := range push.Rows {
		byteCount += estimateRowBytes(row)
	}
	push.FirstKey = l.firstKey
	timeout := pair.GetPushTimeout(byteCount)
	pushCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := callPeer(pushCtx, l, protocol.PushTableRows, push)
	if err == nil && push.NeedsLog {
		err = l.logConfirmedRows(ctx, push.Rows, response.LogResult, timeout)
	}
	if err != nil {
		return pair.Position{}, err
	}
	// The peer's next epoch may already count as caught up, without these rows.
	if l.machine.GetMeta().PeerMark.Epoch != push.ReceiverEpoch {
		return pair.Position{}, state.ErrEpochEnded
	}
	l.isPeerFull.Store(response.IsFull)
	l.isPeerReserveFull.Store(response.IsReserveFull)
	return pair.Position{History: push.ReceiverEpoch, Version: response.Receiver.Index}, nil
}

// GetOutboxBounds implements pair.Source.
func (l *leader) GetOutboxBounds() (start, end uint64) {
	meta := l.machine.GetMeta()
	return meta.OutboxStart, meta.OutboxEnd
}

// TrimOutbox implements pair.Source.
func (l *leader) TrimOutbox(_ context.Context, end uint64, confirmedBy pair.Position) error {
	_, err := l.commitCommand(state.Command{Trim: &state.Trim{
		OutboxEnd: end, ConfirmedBy: protocol.TableMark{Epoch: confirmedBy.History, Index: confirmedBy.Version},
		MinReceiptSequence: (max(end, keptReceiptCount) - keptReceiptCount) / receiptTrimCount * receiptTrimCount,
	}})
	return err
}
