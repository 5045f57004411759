package table

import (
	"context"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/protocol"
)

// importProgress tells up to where a leader has the peer's outbox, whose pushes commit in any order.
type importProgress struct {
	mutex     sync.Mutex
	peerEpoch uint64
	// peerIncarnation is that of the last push.
	peerIncarnation uint64
	// end is the sequence number below which all entries are committed. It is valid for peerEpoch.
	end uint64
	// isCaughtUp is set once end covers what the peer had committed before it accepted this leader's epoch.
	isCaughtUp bool
	// early has the pushes that have overtaken another.
	early []importedPush
	// changed, unless nil, is closed by the next push.
	changed chan struct{}
}

type importedPush struct {
	protocol.PushPosition
	responses []protocol.PushedResponse
}

// recordPush returns the responses that have become valid.
func (p *importProgress) recordPush(sender protocol.TableMark, push importedPush) (valid []protocol.PushedResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peerIncarnation = sender.Incarnation; p.peerEpoch != sender.Epoch {
		p.peerEpoch, p.end, p.isCaughtUp, p.early = sender.Epoch, 0, false, nil
	}
	// The group covers the mark at which it had the trimmed entries.
	p.end, p.early = max(p.end, push.Session.Start), append(p.early, push)
	isNext := func(push importedPush) bool { return push.Entries.Start <= p.end }
	for index := slices.IndexFunc(p.early, isNext); index >= 0; index = slices.IndexFunc(p.early, isNext) {
		p.end, valid = max(p.end, p.early[index].Entries.End), append(valid, p.early[index].responses...)
		p.early = slices.Delete(p.early, index, index+1)
	}
	if p.isCaughtUp = p.isCaughtUp || p.end >= push.Session.End; p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
	return valid
}

// getPeerBase returns a position that the peer has reached.
func (p *importProgress) getPeerBase() protocol.WriteBase {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return protocol.WriteBase{Incarnation: p.peerIncarnation, Sequence: p.end}
}

// checkEnd returns nil if the leader is caught up with peerEpoch and has its entries below end. Otherwise it returns a
// channel that the next push closes.
func (p *importProgress) checkEnd(peerEpoch, end uint64) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peerEpoch == peerEpoch && p.isCaughtUp && p.end >= end {
		return nil
	} else if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.changed
}

// recordImport follows the commit of push. A build of cluster version 5 sends no Position, and executes no delegated write.
// A repair has none either, and says nothing about the outbox.
func (l *leader) recordImport(push protocol.TablePush, logResult protocol.NameLogResult) {
	if push.Page != nil || push.IsRepair || l.machine.GetMeta().PeerMark.Epoch != push.Sender.Epoch {
		return
	}
	imported := importedPush{PushPosition: push.Position}
	if logResult == protocol.NameLogSynced || !push.ResponsesNeedLog && logResult == protocol.NameLogSkipped {
		imported.responses = push.Responses
	}
	if valid := l.imports.recordPush(push.Sender, imported); len(valid) > 0 && l.checkFence() == nil {
		l.waiters.deliverResponses(valid)
	}
}

// awaitImports returns once the group has the peer's outbox below end, and each write that an earlier epoch has delegated.
func (l *leader) awaitImports(ctx context.Context, end uint64) error {
	for {
		changed := l.imports.checkEnd(l.machine.GetMeta().PeerMark.Epoch, end)
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
