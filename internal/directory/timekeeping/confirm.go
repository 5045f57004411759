package timekeeping

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

const (
	// scanTimeout bounds the search for the volumes that a confirmation would end.
	scanTimeout   = 15 * time.Second
	scanBatchSize = 1000
)

// DescribeGap serves protocol.DescribeTimeGap.
func (s *Service) DescribeGap(ctx context.Context) (gap protocol.TimeGap, err error) {
	reading := s.GetReading()
	gap = protocol.TimeGap{ElapsedUnixMilli: reading.Count.UnixMilli, WallUnixMilli: reading.WallUnixMilli, Gap: reading.GetGap()}
	if err := s.CheckWallClocks(); err != nil || gap.Gap <= 0 {
		return gap, err
	}
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	var start cluster.VolumeID
	for gap.IsCountPartial = true; gap.IsCountPartial && err == nil && ctx.Err() == nil; {
		err = s.options.State.View(func(view state.View) (err error) {
			start, err = countExpiringVolumes(view, start, &gap)
			return err
		})
	}
	return gap, err
}

// countExpiringVolumes adds one batch to gap, and returns the start of the next.
func countExpiringVolumes(view state.View, start cluster.VolumeID, gap *protocol.TimeGap) (cluster.VolumeID, error) {
	ids, err := view.ListVolumeIDs(start, scanBatchSize)
	for _, id := range ids {
		volume, err := view.GetVolume(id)
		if err != nil {
			return 0, err
		}
		if expiresUnixMilli := 1000 * int64(volume.Volume.ExpiresUnix); expiresUnixMilli > gap.ElapsedUnixMilli && expiresUnixMilli <= gap.WallUnixMilli {
			gap.ExpiringVolumeCount++
			for _, shard := range volume.Shards {
				gap.ExpiringBytes += shard.SizeBytes
			}
		}
		start = id + 1
	}
	gap.IsCountPartial = len(ids) == scanBatchSize
	return start, err
}

// ConfirmTime serves protocol.ConfirmTime.
func (s *Service) ConfirmTime(ctx context.Context, expectedGap time.Duration) error {
	if err := s.ConfirmWallClocks(expectedGap); err != nil {
		return err
	}
	s.options.Logger.Info("an operator has confirmed the wall clocks", "gap", expectedGap)
	return s.commitTime(ctx)
}

// ListWarnings describes a gap for the status.
func (s *Service) ListWarnings() []protocol.Warning {
	const remedy = `; correct the clocks, or if they are right, run "haystore admin confirm-time"`
	var text string
	switch reading := s.GetReading(); {
	case reading.GetGap() == 0, reading.Count.UnixMilli == 0 && s.checkNewCluster() && !reading.IsDisputed():
		return nil
	case reading.Count.UnixMilli == 0:
		text = "the elapsed time is unknown, so nothing expires or leaves the trash"
	case reading.GetGap() < 0:
		text = fmt.Sprintf("the wall clocks are %s behind the elapsed time, so expiring objects and signed URLs get 503", -reading.GetGap().Round(time.Second))
	case reading.Count.Certainty == sitetime.Interrupted:
		text = fmt.Sprintf("the wall clocks are %s ahead of the elapsed time after an outage, so expiry and erasure are that late", reading.GetGap().Round(time.Second))
	default:
		text = fmt.Sprintf("the wall clocks have stepped %s ahead of the elapsed time, so expiring objects and signed URLs get 503", reading.GetGap().Round(time.Second))
	}
	return []protocol.Warning{{Node: s.options.State.Group.GetStatus().Name, Text: text + remedy}}
}
