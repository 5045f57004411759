package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// A push is confirmed only once a gateway has synced its rows to its name log, which a restore replays. Acknowledgements
// and the garbage queue wait for that confirmation. Each group logs the rows in its own site, and only after both have
// committed them, so that a restore replays no write that a merge reverts. runOutageLog flags the rows that precede that.

const (
	// redundantLogTimeout bounds the wait for one site's gateways while the other site's can provide the entry.
	redundantLogTimeout = 500 * time.Millisecond
	outageLogInterval   = 500 * time.Millisecond
)

var errNotLogged = errors.New("no gateway of either site can write its name log")

// logRows skips covered marks, which a restored table does not use.
func (l *leader) logRows(ctx context.Context, rows []protocol.TableRow, timeout time.Duration) protocol.NameLogResult {
	if rows = slices.DeleteFunc(slices.Clone(rows), func(row protocol.TableRow) bool { return len(row.Key) == 0 }); len(rows) == 0 {
		return protocol.NameLogSkipped
	}
	for index := range rows {
		if _, hasOwner := rows[index].FindOwnerKey(); !hasOwner && !l.bounds.IsWhole() {
			rows[index].LoggedBounds = &l.bounds
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.logNameRows(ctx, rows)
}

// logConfirmedRows takes the rows of a push that the peer has answered with peerResult. timeout applies if the peer has no entry.
func (l *leader) logConfirmedRows(ctx context.Context, rows []protocol.TableRow, peerResult protocol.NameLogResult, timeout time.Duration) error {
	if peerResult == protocol.NameLogSynced {
		timeout = redundantLogTimeout
	}
	if max(l.logRows(ctx, rows, timeout), peerResult) == protocol.NameLogFailed {
		return errNotLogged
	}
	return nil
}

// runOutageLog logs the unconfirmed outbox while the link is down. The peer may have acknowledged those writes on their
// pushed responses, and may be lost with its logs.
func (l *leader) runOutageLog() {
	for loggedEnd := uint64(0); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, outageLogInterval) {
		link, meta := l.sender.GetStatus(), l.machine.GetMeta()
		if link.IsUp() || meta.ClusterVersion < cluster.Version6 || l.checkHistory(meta) != nil {
			continue
		}
		outage := protocol.LoggedOutage{Bounds: l.bounds, RowVersion: meta.RowVersion}
		for loggedEnd = max(loggedEnd, link.ConfirmedEnd); loggedEnd < meta.OutboxEnd; {
			end, err := l.logOutboxPage(loggedEnd, outage)
			if err != nil || end <= loggedEnd {
				break
			}
			loggedEnd = end
		}
	}
}

// logOutboxPage returns the sequence number that follows the logged entries.
func (l *leader) logOutboxPage(start uint64, outage protocol.LoggedOutage) (end uint64, _ error) {
	var rows []protocol.TableRow
	err := l.viewState(func(view state.View) (err error) {
		rows, end, err = view.ReadOutbox(start, pair.MaxPushBytes)
		return err
	})
	if err != nil {
		return 0, err
	}
	rows = slices.DeleteFunc(rows, func(row protocol.TableRow) bool { return len(row.Key) == 0 })
	for index := range rows {
		rows[index].Outage = &outage
	}
	if len(rows) > 0 && l.logRows(l.lifetime, rows, pair.GetPushTimeout(pair.MaxPushBytes)) != protocol.NameLogSynced {
		return 0, errNotLogged
	}
	return end, nil
}
