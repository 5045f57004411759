package deletebacklog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// MaxUncountedBytes is the backlog, of about 1.4 million deletes, at which both sites' leaders hold further deletes back.
	MaxUncountedBytes = 32 << 20
	// passInterval lets deletes accumulate, so that they share the read of a volume and a commit.
	passInterval = 500 * time.Millisecond
	// maxPassIDCount bounds the memory of one pass.
	maxPassIDCount = 1 << 18
	// maxFoldCommandBytes bounds how long one command occupies the Raft goroutine.
	maxFoldCommandBytes = 64 << 10
	// maxFoldableVolumes bounds the volumes that wait for a fold. Any other becomes due again with its later deletes.
	maxFoldableVolumes = 1 << 16
	awaitPollInterval  = 5 * time.Millisecond
)

// Worker lasts for one term of leadership.
type Worker struct {
	state  *replicated.State
	logger *slog.Logger
	// countDue and foldDue end the waits for work, and countAwaited the pause after a pass.
	countDue, foldDue, countAwaited wakeup.Signal
	warnings                        rate.Sometimes

	mutex    sync.Mutex
	foldable map[cluster.VolumeID]bool
}

// NewWorker returns a worker that does nothing before Run.
func NewWorker(local *replicated.State, logger *slog.Logger) *Worker {
	return &Worker{
		state: local, logger: logger, countDue: wakeup.NewSignal(), foldDue: wakeup.NewSignal(), countAwaited: wakeup.NewSignal(),
		warnings: rate.Sometimes{Interval: time.Minute}, foldable: map[cluster.VolumeID]bool{},
	}
}

// IsFull reports whether the backlog has reached MaxUncountedBytes.
func (w *Worker) IsFull() bool { return w.state.GetMeta().UncountedBytes >= MaxUncountedBytes }

// HandleChanges implements replicated.Observer.
func (w *Worker) HandleChanges(changes state.Changes) {
	if changes.Meta.UncountedBytes > 0 {
		w.countDue.Notify()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, volume := range changes.FoldableVolumes {
		if len(w.foldable) < maxFoldableVolumes {
			w.foldable[volume] = true
			w.foldDue.Notify()
		}
	}
}

// HandleRestore does nothing, because a leader installs no snapshot.
func (w *Worker) HandleRestore() {}

// Run returns when term ends. It has no work before cluster version 6.
func (w *Worker) Run(term context.Context) {
	defer w.state.AddObserver(w)()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		for w.foldDue.WaitIndefinitely(term); term.Err() == nil; w.foldDue.WaitIndefinitely(term) {
			w.logFailure(term, w.foldTombstones(term))
			wakeup.Sleep(term, passInterval)
		}
	})
	for ; term.Err() == nil; w.countDue.WaitIndefinitely(term) {
		startedAt := time.Now()
		err := w.countDeletes(term)
		if w.logFailure(term, err); err != nil {
			w.countDue.Notify()
		}
		w.countAwaited.Wait(term, passInterval-time.Since(startedAt))
	}
}

func (w *Worker) logFailure(term context.Context, err error) {
	if err != nil && term.Err() == nil {
		w.warnings.Do(func() { w.logger.Warn("cannot count deletes or fold their tombstones; retrying", "error", err) })
	}
}

func (w *Worker) countDeletes(ctx context.Context) error {
	var commands []state.CountDeletes
	err := w.state.View(func(view state.View) (err error) {
		commands, err = view.PlanDeleteCounts(maxPassIDCount, max(runtime.GOMAXPROCS(0)/2, 1))
		return err
	})
	for index := 0; index < len(commands) && err == nil; index++ {
		_, err = w.state.Propose(ctx, commands[index])
	}
	return err
}

func (w *Worker) foldTombstones(ctx context.Context) (err error) {
	w.mutex.Lock()
	foldable := w.foldable
	w.foldable = map[cluster.VolumeID]bool{}
	w.mutex.Unlock()
	for volumes := slices.Sorted(maps.Keys(foldable)); len(volumes) > 0 && err == nil; {
		var command state.FoldTombstones
		nowUnix := w.state.GetDeleteTime().Unix()
		err = w.state.View(func(view state.View) (err error) {
			command, volumes, err = view.PlanFolds(volumes, nowUnix, maxFoldCommandBytes)
			return err
		})
		if err == nil && len(command.Folds) > 0 {
			_, err = w.state.Propose(ctx, command)
		}
	}
	return err
}

// AwaitCounted returns once the usage includes every delete that a view had before the call.
func (w *Worker) AwaitCounted(ctx context.Context) error {
	var awaitedVersion uint64
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, awaitPollInterval) {
		var isCounted bool
		err := w.state.View(func(view state.View) error {
			meta, metaErr := view.GetMeta()
			uncountedVersion, err := view.GetFirstUncountedVersion()
			awaitedVersion = cmp.Or(awaitedVersion, meta.Version)
			isCounted = uncountedVersion > awaitedVersion
			return errors.Join(metaErr, err)
		})
		if err != nil || isCounted {
			return err
		}
		w.countAwaited.Notify()
	}
	return context.Cause(ctx)
}
