package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// A push is confirmed only once a gateway has synced its rows to its name log, which a restore replays. Acknowledgements
// and the garbage queue wait for that confirmation. Each group logs the rows in its own site, and only after both have
// committed them, so that no log has a write that a merge reverts.

// redundantLogTimeout bounds the wait for one site's gateways while the other site's can provide the entry.
const redundantLogTimeout = 500 * time.Millisecond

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
