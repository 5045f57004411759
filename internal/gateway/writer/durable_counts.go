package writer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	manifestRetryDelay  = 100 * time.Millisecond
	countReportInterval = 3 * time.Second
)

// durableCounts has the counts that the directory has yet to commit as minimum lengths. With those, the loss of a volume's last
// needles raises an alarm even if no process survives to seal it.
type durableCounts struct {
	mutex      sync.Mutex
	unreported map[cluster.VolumeID]metadata.DurableCount
}

func (a *attempt) getDurableCount() metadata.DurableCount {
	return metadata.DurableCount{Volume: a.entry.Key.Volume, Salt: a.volume.log.Volume.Salt, NeedleCount: a.entry.Key.Sequence + 1}
}

func (d *durableCounts) recordWinner(winner *attempt) {
	if !winner.volume.log.Volume.CommitsManifests { // the directories may not store a minimum length
		return
	}
	count := winner.getDurableCount()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unreported == nil {
		d.unreported = map[cluster.VolumeID]metadata.DurableCount{}
	}
	if count.NeedleCount > d.unreported[count.Volume].NeedleCount {
		d.unreported[count.Volume] = count
	}
}

// runReports repeats a failed report with the next one, until ctx ends.
func (d *durableCounts) runReports(ctx context.Context, directory Directory) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, countReportInterval) {
		d.mutex.Lock()
		counts := slices.Collect(maps.Values(d.unreported))
		d.mutex.Unlock()
		if counts = counts[:min(len(counts), protocol.MaxDurableCounts)]; len(counts) == 0 {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, countReportInterval)
		err := directory.ReportDurableCounts(callCtx, counts)
		cancel()
		d.mutex.Lock()
		maps.DeleteFunc(d.unreported, func(_ cluster.VolumeID, count metadata.DurableCount) bool {
			return err == nil && slices.Contains(counts, count)
		})
		d.mutex.Unlock()
	}
}

// commitManifest returns once both directories know that winner's volume includes its needle. It outlasts an election in
// either site, and fails when the link does.
func (w *Writer) commitManifest(ctx context.Context, winner *attempt) error {
	if !winner.volume.log.Volume.CommitsManifests {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	go func() {
		select {
		case <-w.options.Link.WatchLink():
			cancel()
		case <-ctx.Done():
		}
	}()
	for {
		err := w.options.Directory.CommitManifest(ctx, winner.getDurableCount())
		if err == nil {
			return nil
		}
		if wakeup.Sleep(ctx, manifestRetryDelay); ctx.Err() != nil || errcode.GetCode(err) == errcode.Conflict {
			return cmp.Or(w.options.Link.CheckLink(), errcode.Errorf(errcode.Unavailable, "commit manifest %s: %v", winner.entry.Key, err))
		}
	}
}
