package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// minUploadCount uploads, or initialWindowBytes, may be in flight on any uplink.
	minUploadCount     = 4
	initialWindowBytes = 256 << 10
	// An upload counts with its size, within these bounds.
	minUploadWeight, maxUploadWeight = 4 << 10, 1 << 20
	// creditLifetime is how long delivered bytes widen the window, and so about how long the uplink's queue gets.
	creditLifetime = time.Second
	// maxSocketBufferBytes of an upload in progress may not have left this machine.
	maxSocketBufferBytes = 4 << 20
)

// uploadWindow limits the bytes in flight to those delivered within creditLifetime. More would only congest the
// uplink until connections time out.
type uploadWindow struct {
	// admission is held by the one upload that waits for changed.
	admission                             sync.Mutex
	changed                               wakeup.Signal
	uploadCount, usedBytes, creditedBytes atomic.Int64
}

func newUploadWindow() *uploadWindow { return &uploadWindow{changed: wakeup.NewSignal()} }

// limitTask returns a task that runs upload within the window.
func (w *uploadWindow) limitTask(upload task) task {
	return task{name: upload.name, size: upload.size, execute: func(ctx context.Context, addBytes func(int)) error {
		weight := min(max(upload.size, minUploadWeight), maxUploadWeight)
		if err := w.acquireWeight(ctx, weight); err != nil {
			return err
		}
		defer w.releaseWeight(weight)
		var sentBytes atomic.Int64
		err := upload.execute(ctx, func(count int) {
			if addBytes(count); sentBytes.Add(int64(count)) > maxSocketBufferBytes {
				w.addCredit(int64(count))
			}
		})
		if err == nil || errors.Is(err, errUpToDate) {
			w.addCredit(max(weight, min(upload.size, maxSocketBufferBytes)))
		}
		return err
	}}
}

func (w *uploadWindow) acquireWeight(ctx context.Context, weight int64) error {
	w.admission.Lock()
	defer w.admission.Unlock()
	for ctx.Err() == nil {
		if w.uploadCount.Load() < minUploadCount || w.usedBytes.Load()+weight <= initialWindowBytes+w.creditedBytes.Load() {
			w.uploadCount.Add(1)
			w.usedBytes.Add(weight)
			return nil
		}
		select {
		case <-w.changed:
		case <-ctx.Done():
		}
	}
	return errNotStarted
}

func (w *uploadWindow) releaseWeight(weight int64) {
	w.uploadCount.Add(-1)
	w.usedBytes.Add(-weight)
	w.changed.Notify()
}

func (w *uploadWindow) addCredit(byteCount int64) {
	w.creditedBytes.Add(byteCount)
	time.AfterFunc(creditLifetime, func() { w.creditedBytes.Add(-byteCount) })
	w.changed.Notify()
}
