package directory

import (
	"context"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func recordBackup(l *leader, ctx context.Context, _ protocol.Empty) (protocol.Empty, error) { //nolint:revive // the signature of a leader's method
	_, err := l.state.Propose(ctx, state.RecordBackup{WallUnix: l.state.Clock.GetWallTime().Unix()})
	return protocol.Empty{}, err
}
