package table

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/consensus/sitestream"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// peerSessionTimeout is short, because the peer's epoch may end before it opens its session.
	peerSessionTimeout = 300 * time.Millisecond
	// keptReceiptCount is how many later writes of a group may precede the repetition of a write.
	keptReceiptCount = 1 << 20
	// receiptTrimCount is how many receipts are trimmed at once.
	receiptTrimCount = 1 << 16
)

// runSession serves one epoch of the peer until the first failure.
func (l *leader) runSession(ctx context.Context) error {
	l.peer.SetAddresses(l.options.PeerMembers.ListAddresses())
	session, err := l.openSession(ctx)
	for ; err == nil && l.awaitsNodeMarks(); session, err = l.openSession(ctx) {
		l.stream.Signal.Wait(ctx, peerSessionTimeout/2) // the peer's pushes need this session too
	}
	// The outbox waits for this group's merge too, which may revert its entries.
	for ; err == nil && (session.Receiver.Incarnation == 0 || !l.machine.GetMeta().IsMerged()); session, err = l.openSession(ctx) {
		if session.Receiver.Incarnation == 0 {
			l.stream.RecordScan()
			if err := l.sendFullScan(ctx, session); err != nil {
				return fmt.Errorf("send full scan: %w", err)
			}
		}
		wakeup.Sleep(ctx, mergePollInterval)
	}
	if err != nil {
		return err
	}
	// An earlier epoch may have confirmed entries that this one has lost, so the session repeats all untrimmed ones.
	start, end := l.GetOutboxBounds()
	return l.stream.PushOutbox(ctx, start, func(next uint64) (sitestream.Push, error) {
		status := l.stream.GetStatus()
		isCaughtUp := start == end || status.ConfirmedBy.History == session.Receiver.Epoch && status.ConfirmedEnd >= end
		return l.preparePush(protocol.TablePush{ReceiverEpoch: session.Receiver.Epoch, IsCaughtUp: isCaughtUp}, next)
	})
}

// openSession returns once each group has checked the other's mark of it, and has had its epoch accepted.
func (l *leader) openSession(ctx context.Context) (session protocol.TableSessionResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*sitestream.GetPushTimeout(0))
	defer cancel()
	meta := l.machine.GetMeta()
	request := protocol.TableSessionRequest{Sender: meta.Mark, Ranges: meta.Ranges}
	request.Directory, _ = l.options.Directory.GetIncarnations()
	if meta.Mark.Epoch != l.epoch {
		return session, state.ErrEpochEnded
	}
	for {
		if session, err = rpc.CallDirectory(ctx, l.peer, protocol.OpenTableSession, request); err != nil {
			return session, err
		} else if session.SenderMark.Epoch == l.epoch {
			break
		}
		if err := l.checkMark(ctx, session.SenderMark, "the other site"); err != nil {
			return session, err
		}
		request.Checked = session.SenderMark
	}
	for deadline := time.Now().Add(peerSessionTimeout); l.machine.GetMeta().PeerMark.Epoch != session.Receiver.Epoch; l.stream.Signal.Wait(ctx, time.Until(deadline)) {
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return session, errors.New("the other site's group has not opened its session")
		}
	}
	return session, nil
}

// sendFullScan continues from the position that the peer has committed. What changes meanwhile stays in the outbox.
func (l *leader) sendFullScan(ctx context.Context, session protocol.TableSessionResponse) error {
	for position, isComplete := session.MergePosition, state.IsScanComplete(session.MergePosition); !isComplete; isComplete = position == nil {
		push := protocol.TablePush{ReceiverEpoch: session.Receiver.Epoch, Page: &protocol.TablePage{Start: position}}
		err := l.fillPush(&push, func(view state.View) (err error) {
			push.Rows, push.Page.End, err = view.ReadFullScanPage(position, sitestream.MaxPageBytes)
			return err
		})
		if err == nil {
			_, err = l.sendPush(ctx, push)
		}
		if err != nil {
			return err
		}
		position = push.Page.End
	}
	return nil
}

func (l *leader) preparePush(push protocol.TablePush, start uint64) (sitestream.Push, error) {
	end := start
	err := l.fillPush(&push, func(view state.View) (err error) {
		push.Rows, end, err = view.ReadOutbox(start, sitestream.MaxPushBytes)
		return err
	})
	push.HasEntries = end > start
	return sitestream.Push{End: end, Send: func(ctx context.Context) (sitestream.Position, error) { return l.sendPush(ctx, push) }}, err
}

// fillPush sets push.Sender to the mark of the view from which readRows reads.
func (l *leader) fillPush(push *protocol.TablePush, readRows func(state.View) error) error {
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
			push.Page.IsIncomplete = !meta.IsMerged() && !meta.HasKnownLoss
		}
		return readRows(view)
	})
}

func estimateRowBytes(row protocol.TableRow) int {
	const approximateIDBytes, approximateRowBytes = 60, 60
	return approximateRowBytes + len(row.Key) + len(row.Value) + approximateIDBytes*len(row.ObjectIDs)
}

func (l *leader) sendPush(ctx context.Context, push protocol.TablePush) (sitestream.Position, error) {
	byteCount := 0
	for _, row := range push.Rows {
		byteCount += estimateRowBytes(row)
	}
	timeout := sitestream.GetPushTimeout(byteCount)
	pushCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := rpc.CallDirectory(pushCtx, l.peer, protocol.PushTableRows, push)
	if err == nil && push.NeedsLog {
		err = l.logConfirmedRows(ctx, push.Rows, response.LogResult, timeout)
	}
	if err != nil {
		return sitestream.Position{}, err
	}
	// The peer's next epoch may already count as caught up, without these rows.
	if l.machine.GetMeta().PeerMark.Epoch != push.ReceiverEpoch {
		return sitestream.Position{}, state.ErrEpochEnded
	}
	l.isPeerFull.Store(response.IsFull)
	return sitestream.Position{History: push.ReceiverEpoch, Version: response.Receiver.Index}, nil
}

// GetOutboxBounds implements sitestream.Outbox.
func (l *leader) GetOutboxBounds() (start, end uint64) {
	meta := l.machine.GetMeta()
	return meta.OutboxStart, meta.OutboxEnd
}

// TrimOutbox implements sitestream.Outbox.
func (l *leader) TrimOutbox(_ context.Context, end uint64, confirmedBy sitestream.Position) error {
	_, err := l.commitCommand(state.Command{Trim: &state.Trim{
		OutboxEnd: end, ConfirmedBy: protocol.TableMark{Epoch: confirmedBy.History, Index: confirmedBy.Version},
		MinReceiptSequence: (max(end, keptReceiptCount) - keptReceiptCount) / receiptTrimCount * receiptTrimCount,
	}})
	return err
}
