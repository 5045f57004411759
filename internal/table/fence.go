package table

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

var errFenced = errcode.Errorf(errcode.Unavailable, "a substitute has replaced this site")

// commitFence serves protocol.FenceTable. The barrier of every later read covers its command.
func (l *leader) commitFence(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	if _, err := l.commitCommand(state.Command{IsFenced: true}); err != nil {
		return protocol.Empty{}, err
	}
	return protocol.Empty{}, l.group.AwaitAppliedQuorum(ctx)
}
