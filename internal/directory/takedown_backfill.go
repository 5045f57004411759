package directory

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	backfillPageBytes  = 16 << 20
	backfillRetryDelay = 5 * time.Second
)

// backfillTakedowns completes the takedown log after the commit of cluster version 6. It reads for half of the time.
func (l *leader) backfillTakedowns() {
	if !l.upgrades.AwaitVersion(l.term, cluster.Version6) {
		return
	}
	for start := l.state.GetMeta().TakedownBackfill; start != nil && l.term.Err() == nil; start = l.state.GetMeta().TakedownBackfill {
		var command state.BackfillTakedowns
		startedAt := time.Now()
		err := l.state.View(func(view state.View) (err error) {
			command, err = view.PlanTakedownBackfill(*start, backfillPageBytes)
			return err
		})
		delay := time.Since(startedAt)
		if err == nil {
			_, err = l.state.Propose(l.term, command)
		}
		if err != nil && l.term.Err() == nil {
			l.options.Logger.Warn("cannot log the takedowns from before cluster version 6; retrying", "error", err)
			delay = backfillRetryDelay
		}
		wakeup.Sleep(l.term, delay)
	}
}
