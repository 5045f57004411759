package directory

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/timekeeping"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (d *Directory) openTimekeeping() *timekeeping.Service {
	options := d.options
	policy := planner.Policy{EraseDeadline: options.Config.EraseDeadline.Get(), TrashRetention: options.Config.TrashRetention.Get()}
	return timekeeping.Open(timekeeping.Options{
		State: d.state, Directory: options.Directory, PeerDirectory: options.PeerDirectory, TrashRetention: policy.GetRetention(),
		FileSystem: options.FileSystem, DataDirectory: options.DataDirectory, Logger: options.Logger,
	})
}

func (d *Directory) registerTimeHandlers(server *rpc.Server) {
	handleAsLeader(d, server, protocol.ExchangeTime, func(_ *leader, _ context.Context, count sitetime.Count) (sitetime.Reading, error) {
		return d.time.ExchangeCount(count), nil
	})
	handleAsLeader(d, server, protocol.GetLeaderElapsedTime, func(l *leader, ctx context.Context, _ protocol.Empty) (sitetime.Count, error) {
		err := l.state.Group.AwaitReadBarrier(ctx)
		return d.time.GetCount(), err
	})
	handleAsLeader(d, server, protocol.DescribeTimeGap, func(_ *leader, ctx context.Context, _ protocol.Empty) (protocol.TimeGap, error) {
		return d.time.DescribeGap(ctx)
	})
	handleAsLeader(d, server, protocol.ConfirmTime, func(_ *leader, ctx context.Context, expectedGap time.Duration) (protocol.Empty, error) {
		return protocol.Empty{}, d.time.ConfirmTime(ctx, expectedGap)
	})
	handleAsLeader(d, server, protocol.GetSiteTime, func(*leader, context.Context, protocol.Empty) (int64, error) {
		return d.time.GetReading().SiteUnixMilli, nil
	})
}

// getClockGauges attributes the gap to a step of the wall clocks, or to an outage.
func (d *Directory) getClockGauges() (step, outage time.Duration) {
	reading := d.time.GetReading()
	if gap := reading.GetGap(); gap > 0 && reading.Count.Certainty == sitetime.Interrupted {
		return 0, gap
	}
	return reading.GetGap(), 0
}
