package directory

import (
	"context"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// exchangeRegisterLogPosition commits a later position, so that an old log is also detected after the directory has restarted.
func (l *leader) exchangeRegisterLogPosition(ctx context.Context, position protocol.RegisterLogPosition) (int64, error) {
	latestUnix := l.registerLogPositions.ExchangePosition(position)
	var committedUnix int64
	err := l.state.View(func(view state.View) (err error) {
		committedUnix, err = view.GetRegisterLogSyncedUnix(position.LogID)
		return err
	})
	if err == nil && position.SyncedUnix > committedUnix {
		_, err = l.state.Propose(ctx, state.RecordRegisterLog(position))
	}
	return max(latestUnix, committedUnix), err
}
