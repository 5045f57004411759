package writer

import (
	"cmp"
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const manifestRetryDelay = 100 * time.Millisecond

// commitManifest returns once both directories know that winner's volume includes its needle. It outlasts an election in
// either site, and fails when the link does.
func (w *Writer) commitManifest(ctx context.Context, winner *attempt) error {
	volume := winner.volume.log.Volume
	if !volume.CommitsManifests {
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
		err := w.options.Directory.CommitManifest(ctx, metadata.DurableCount{Volume: volume.ID, Salt: volume.Salt, NeedleCount: winner.entry.Key.Sequence + 1})
		if err == nil {
			return nil
		}
		if wakeup.Sleep(ctx, manifestRetryDelay); ctx.Err() != nil || errcode.GetCode(err) == errcode.Conflict {
			return cmp.Or(w.options.Link.CheckLink(), errcode.Errorf(errcode.Unavailable, "commit manifest %s: %v", winner.entry.Key, err))
		}
	}
}
