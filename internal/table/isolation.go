package table

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble and Raft cannot continue or close after a fatal error, and the directory shares their process. So the member
// abandons its instance of them, which is as safe as a crash: it revokes their access to the files, and opens those again.

// maxAbandonedCount bounds the instances that a process abandons, since each keeps its memory and its open files.
const maxAbandonedCount = 3

var errAbandonedInstance = errors.New("fatal error of the database or of Raft")

// isolation confines the fatal errors of one instance.
type isolation struct {
	fs     *revocableFS
	logger *slog.Logger
	// failure ends with the first fatal error as its cause.
	failure    context.Context
	setFailure context.CancelCauseFunc
}

func newIsolation(fs vfs.FS, logger *slog.Logger) *isolation {
	i := &isolation{logger: logger}
	i.failure, i.setFailure = context.WithCancelCause(context.Background())
	i.fs = &revocableFS{FS: fs, handleSyncError: i.handleFatalError}
	return i
}

// handleFatalError never returns. Unwinding the caller could release a lock that Pebble does not hold.
func (i *isolation) handleFatalError(cause error) {
	i.setFailure(fmt.Errorf("%w: %w", errAbandonedInstance, cause))
	select {}
}

// runStep returns the result of step, or errAbandonedInstance once the instance has failed and can change no file.
func (i *isolation) runStep(step func() error) error {
	result := make(chan error, 1)
	if i.failure.Err() == nil {
		go func() {
			defer func() {
				if value := recover(); value != nil {
					i.logger.Error("recovered from a panic of the name table", "panic", value, "stack", string(debug.Stack()))
					i.setFailure(fmt.Errorf("%w: %v", errAbandonedInstance, value))
				}
			}()
			result <- step()
		}()
	}
	select {
	case err := <-result:
		return err
	case <-i.failure.Done():
		i.fs.revokeAccess()
		return context.Cause(i.failure)
	}
}
