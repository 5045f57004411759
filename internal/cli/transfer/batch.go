// Package transfer uploads, downloads and deletes many files in parallel, for the put, get and delete commands.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/client"
)

const (
	// Small files need hundreds of requests in flight to cover the link's round trip, but as many large files would
	// only be shed. A task counts with its size, up to maxTaskWeight, against maxWeightInFlight.
	maxWeightInFlight = 128 << 20
	maxTaskWeight     = 16 << 20
	// maxUnavailableCount failures in a row, each after all its retries, end a batch.
	maxUnavailableCount = 8
)

var (
	// errUpToDate is a task's result when it had nothing to do.
	errUpToDate = errors.New("up to date")
	// errNotStarted is a task's result when the batch ended before its turn.
	errNotStarted    = errors.New("not started")
	errManifestWrite = errors.New("write manifest row")
	// errObjectDenied marks a client.ErrUnauthorized that may be about one object, such as another tenant's.
	errObjectDenied = errors.New("access denied")
)

// Batch holds what all transfers need.
type Batch struct {
	Client      *client.Client
	Parallelism int
	// HasToken is false if Client is anonymous.
	HasToken bool
	// Messages gets each failure, and a summary if there is more than one task.
	Messages      io.Writer
	ShowsProgress bool
	// TTL, IdempotencyKey and UploadURL apply to every upload, unless they are zero.
	TTL                       time.Duration
	IdempotencyKey, UploadURL string
	// Headers has the client.WithHeader options of every upload.
	Headers []client.PutOption
	// IsResumable makes the upload of a file continue after a failure instead of starting again.
	IsResumable bool
}

// task is the transfer of one object. It reports the bytes that it moves to addBytes.
type task struct {
	name    string
	size    int64
	execute func(ctx context.Context, addBytes func(int)) error
	// isAlwaysExecuted is set if another task may do this one's work, which must be counted even after the batch has ended.
	isAlwaysExecuted bool
}

// batchState counts the outcomes of tasks.
type batchState struct {
	mutex                                 sync.Mutex
	doneCount, upToDateCount, failedCount int
	doneBytes                             int64
	unavailableCount                      int
}

// withPriority makes the transfer of several objects batch traffic.
func withPriority(ctx context.Context, objectCount int) context.Context {
	if objectCount > 1 {
		return client.WithBatchPriority(ctx)
	}
	return ctx
}

// runTasks continues after the failure of a task, unless every other task would fail the same way.
func (b Batch) runTasks(ctx context.Context, pastTenseVerb string, tasks []task) error {
	ctx = withPriority(ctx, len(tasks))
	start, progress := time.Now(), b.startProgress(tasks)
	group, launchContext := errgroup.WithContext(ctx)
	group.SetLimit(b.Parallelism)

	var state batchState
	weights := semaphore.NewWeighted(maxWeightInFlight)
	for _, task := range tasks {
		weight := min(task.size, maxTaskWeight)
		if weights.Acquire(launchContext, weight) != nil {
			if !task.isAlwaysExecuted {
				break
			}
			weight = 0
		}
		group.Go(func() error {
			defer weights.Release(weight)
			if launchContext.Err() != nil && !task.isAlwaysExecuted {
				return nil
			}
			addBytes, finishTask := progress.startTask(task.size)
			err := task.execute(launchContext, addBytes)
			finishTask()
			if err != nil {
				err = fmt.Errorf("%s: %w", task.name, err)
			}
			isFailure, fatal := state.recordOutcome(task, err)
			if isFailure && len(tasks) == 1 {
				return err
			}
			if isFailure && fatal == nil && launchContext.Err() == nil || errors.Is(err, errManifestWrite) {
				progress.printMessage(err)
			}
			return fatal
		})
	}
	fatal := group.Wait()
	progress.stop()

	if len(tasks) != 1 {
		fmt.Fprintf(b.Messages, "%s %d of %d objects in %v%s\n",
			pastTenseVerb, state.doneCount, len(tasks), time.Since(start).Round(time.Millisecond), state.formatDetails())
	}
	if missingCount := len(tasks) - state.doneCount - state.upToDateCount; missingCount > 0 {
		return cmp.Or(context.Cause(ctx), fatal, fmt.Errorf("%d of %d objects were not %s", missingCount, len(tasks), pastTenseVerb))
	}
	return nil
}

// markObjectDenied takes the error of a request for one object. Only a 401 for a token proves that the other requests would fail too.
func (b Batch) markObjectDenied(err error) error {
	status, isStatus := errors.AsType[*client.StatusError](err)
	if isStatus && (status.StatusCode == http.StatusForbidden || status.StatusCode == http.StatusUnauthorized && !b.HasToken) {
		return fmt.Errorf("%w: %w", errObjectDenied, err)
	}
	return err
}

// recordOutcome returns err as fatal if the batch should end.
func (s *batchState) recordOutcome(task task, err error) (isFailure bool, fatal error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		s.doneCount++
		s.doneBytes += task.size
		s.unavailableCount = 0
		return false, nil
	case errors.Is(err, errNotStarted):
		return false, nil
	case errors.Is(err, errUpToDate):
		s.upToDateCount++
		return false, nil
	case errors.Is(err, client.ErrUnavailable):
		s.unavailableCount++
	}
	s.failedCount++
	isTokenRejected := errors.Is(err, client.ErrUnauthorized) && !errors.Is(err, errObjectDenied)
	if s.unavailableCount >= maxUnavailableCount || isTokenRejected || errors.Is(err, errManifestWrite) {
		return true, err
	}
	return true, nil
}

func (s *batchState) formatDetails() (details string) {
	if s.doneBytes > 0 {
		details += ", " + humanize.Bytes(uint64(s.doneBytes))
	}
	if s.upToDateCount > 0 {
		details += fmt.Sprintf("; %d up to date", s.upToDateCount)
	}
	if s.failedCount > 0 {
		details += fmt.Sprintf("; %d failed", s.failedCount)
	}
	return details
}
