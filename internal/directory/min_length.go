package directory

import (
	"cmp"
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// maxCountReportRate bounds the commits a second for protocol.ReportDurableCounts. In a larger site, minimum lengths lag further.
const maxCountReportRate = 200

// reportDurableCounts serves protocol.ReportDurableCounts.
func (l *leader) reportDurableCounts(ctx context.Context, counts []metadata.DurableCount) (protocol.Empty, error) {
	if len(counts) > protocol.MaxDurableCounts {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "request has %d counts, expected at most %d", len(counts), protocol.MaxDurableCounts)
	}
	if !l.countReportLimiter.Allow() {
		return protocol.Empty{}, errcode.Errorf(errcode.Overloaded, "writers send more than %d reports of durable counts a second", maxCountReportRate)
	}
	_, err := l.state.Propose(ctx, state.RaiseMinLengths{Counts: counts})
	return protocol.Empty{}, err
}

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
