package vfs

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// OperationTimeout is how long a Watchdog waits for one operation.
	OperationTimeout = 10 * time.Second
	// cancelCheckInterval is how often a waiting caller is asked whether it still needs the operation.
	cancelCheckInterval = 250 * time.Millisecond
	// maxConcurrentOperations bounds the threads that a hung file system blocks. RunRead has as many again.
	maxConcurrentOperations = 64
)

// ErrStalled reports that an operation on the file system has exceeded OperationTimeout.
var ErrStalled = errors.New("the file system does not respond")

// Watchdog bounds the wait for file operations, which cannot be interrupted. It is safe for concurrent use.
type Watchdog struct {
	slots, readSlots chan struct{}
	// overdueCount operations have exceeded OperationTimeout and are still running.
	overdueCount atomic.Int32
}

// NewWatchdog returns a watchdog for one file system.
func NewWatchdog() *Watchdog {
	return &Watchdog{slots: make(chan struct{}, maxConcurrentOperations), readSlots: make(chan struct{}, maxConcurrentOperations)}
}

// IsStalled reports whether RunOperation fails at once.
func (w *Watchdog) IsStalled() bool { return w.overdueCount.Load() > 0 }

// RunOperation returns the error of operation, ErrStalled, or an error of checkCanceled, which may be nil. After the
// last two the operation may still run, so the caller must not reuse anything that it writes to.
func (w *Watchdog) RunOperation(checkCanceled, operation func() error) error {
	if w.IsStalled() {
		return ErrStalled
	}
	return waitForResult(w.StartOperation(operation), checkCanceled)
}

// RunRead is RunOperation for a read whose caller has no alternative. It starts even while other operations are overdue.
func (w *Watchdog) RunRead(read func() error) error {
	return waitForResult(w.startInSlot(w.readSlots, read), nil)
}

func waitForResult(result <-chan error, checkCanceled func() error) error {
	ticker := time.NewTicker(cancelCheckInterval)
	defer ticker.Stop()
	for range OperationTimeout/cancelCheckInterval + 1 { // a pause of the process counts as one tick
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
		if checkCanceled != nil {
			if err := checkCanceled(); err != nil {
				return err
			}
		}
	}
	return ErrStalled
}

// OpenFile is RunOperation for open. It closes a file that opens too late.
func (w *Watchdog) OpenFile(checkCanceled func() error, open func() (File, error)) (File, error) {
	var file File
	var isSettled atomic.Bool // whoever sets it second closes the file
	err := w.RunOperation(checkCanceled, func() (err error) {
		if file, err = open(); err == nil && isSettled.Swap(true) {
			return file.Close()
		}
		return err
	})
	if err == nil {
		return file, nil
	}
	if isSettled.Swap(true) {
		w.StartOperation(file.Close)
	}
	return nil, err
}

// StartOperation runs operation in the background, even if the file system is stalled.
func (w *Watchdog) StartOperation(operation func() error) <-chan error {
	return w.startInSlot(w.slots, operation)
}

func (w *Watchdog) startInSlot(slots chan struct{}, operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		slots <- struct{}{}
		overdue := time.AfterFunc(OperationTimeout, func() { w.overdueCount.Add(1) })
		err := panics.Catch("request", operation)
		if !overdue.Stop() {
			w.overdueCount.Add(-1)
		}
		<-slots
		result <- err
	}()
	return result
}
