// Package logqueue keeps a blocked or slow log output from stopping the requests that log.
package logqueue

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedBytes = 4 << 20
	flushTimeout   = time.Second
)

// Writer queues whole lines for its output, and drops them while the queue is full. It has a goroutine only while
// lines are queued.
type Writer struct {
	Output io.Writer
	// ReportDropped, unless nil, gets the number of dropped lines once the output takes lines again. It may log.
	ReportDropped func(lineCount int)

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// drained is nil without a goroutine, and otherwise closed at its end.
	drained chan struct{}
}

// Write takes one line. It never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.queued = append(w.queued, line...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queued, w.droppedCount
		w.queued, w.droppedCount = nil, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		_, _ = w.Output.Write(lines) // there is no other place to report a failure
		if droppedCount > 0 && w.ReportDropped != nil {
			w.ReportDropped(droppedCount)
		}
	}
}

// Flush waits until the queue is empty, but at most for a second.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

// ProcessLog is the queue that ExitProcess flushes, if the process has one.
var ProcessLog atomic.Pointer[Writer]

// ExitProcess is os.Exit after a Flush, so that the log has the cause.
func ExitProcess(code int) {
	if queue := ProcessLog.Load(); queue != nil {
		queue.Flush()
	}
	os.Exit(code)
}
