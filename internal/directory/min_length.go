package directory

import (
	"cmp"
	"context"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// commitManifest serves protocol.CommitManifest.
func (l *leader) commitManifest(ctx context.Context, count metadata.DurableCount) (protocol.Empty, error) {
	volume, err := l.state.GetVolume(count.Volume)
	if err = cmp.Or(l.checkWritable(), err, volume.CheckDurableCount(count)); err != nil {
		return protocol.Empty{}, err
	}
	result, err := l.state.Propose(ctx, state.RaiseMinLengths{Counts: []metadata.DurableCount{count}})
	if err != nil {
		return protocol.Empty{}, err
	}
	return protocol.Empty{}, l.sender.AwaitConfirmation(ctx, result.OutboxEnd)
}
