package tenancy

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// recountDelay lets the stores report to a rebuilt directory, and the duplicates of a crash be discarded.
	recountDelay = 2 * time.Minute
	// recountPagePause bounds the rate of commits. A recount reads from one volume at a time.
	recountPagePause = 20 * time.Millisecond
)

// BeginRecount serves protocol.BeginRecount.
func (e Editor) BeginRecount(ctx context.Context, _ protocol.Empty) (none protocol.Empty, err error) {
	if _, err = e.readSet(ctx); err == nil {
		_, err = e.State.Propose(ctx, state.BeginRecount{})
	}
	return none, err
}

// runRecounts begins a recount once the usage has been inaccurate for recountDelay, and continues that of an earlier leader.
func (m Meter) runRecounts(ctx context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	for accurateAt := time.Now(); ctx.Err() == nil; {
		status, published, err := m.readStatus()
		pause, own := publishInterval, published[m.Peer.Site.GetPeer()]
		switch {
		case err == nil && status.IsRecounting:
			if err = m.recountPage(ctx, status); err == nil {
				pause = recountPagePause
			} else if ctx.Err() == nil {
				warnings.Do(func() { m.Logger.Warn("cannot recount the usage", "cursor", status.RecountCursor, "error", err) })
			}
			accurateAt = time.Now()
		case err != nil, !own.IsKnown, own.IsAccurate:
			accurateAt = time.Now()
		case time.Since(accurateAt) >= recountDelay:
			_, _ = m.State.Propose(ctx, state.BeginRecount{}) // the next pass repeats it
		}
		wakeup.Sleep(ctx, pause)
	}
}

func (m Meter) recountPage(ctx context.Context, status state.UsageStatus) error {
	var volume *state.Volume
	command := state.RecountUsage{Generation: status.Generation, Cursor: status.RecountCursor}
	err := m.State.View(func(view state.View) (err error) {
		volume, err = view.FindOwnVolume(m.Peer.Site.GetPeer(), command.Cursor.Volume)
		return err
	})
	if volume != nil && err == nil {
		err = m.readPage(ctx, volume, &command)
	}
	if err == nil {
		err = m.AwaitCountedDeletes(ctx)
	}
	if err == nil {
		_, err = m.State.Propose(ctx, command)
	}
	return err
}

// getRecountLimit returns the first needle that a recount leaves to the writer's reports.
func getRecountLimit(volume *state.Volume, meta state.Meta) cluster.Sequence {
	if volume.TracksOutcomes && !volume.MayLackReports(meta) || !volume.Sealed && volume.SettledCount > 0 {
		return volume.SettledCount
	}
	return cluster.SequenceLimit
}

func (m Meter) readPage(ctx context.Context, volume *state.Volume, command *state.RecountUsage) error {
	start, limit := cluster.Sequence(0), getRecountLimit(volume, m.State.GetMeta())
	if volume.Volume.ID == command.Cursor.Volume {
		start = command.Cursor.Sequence
	}
	ids, next, err := m.ListObjects(ctx, volume, start)
	command.IDs = objectid.AppendUnsigned(nil, slices.DeleteFunc(ids, func(id objectid.ID) bool { return id.Needle.Sequence >= limit })...)
	command.End, command.IsVolumeEnd = cluster.NeedleKey{Volume: volume.Volume.ID, Sequence: min(next, limit)}, next >= limit
	return err
}
