package objects

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// prefetchLead is how long before a client needs a segment its read starts.
	prefetchLead = time.Second
	// rateSampleBytes are sent between two estimates of a client's rate. The buffers of a new connection take less.
	rateSampleBytes = 1 << 20
)

// readAhead is the part of a Download that reads the next segment while a fast client receives the current one. A slow
// client needs no prefetch, because its socket's buffer outlasts a read.
type readAhead struct {
	// The client's rate is measured from startOffset, which it reached at startedAt.
	startOffset int64
	startedAt   time.Time
	next        *prefetch
}

// prefetch is a read in the background. segment is valid once done is closed, and empty after a failure.
type prefetch struct {
	cancel  context.CancelFunc
	done    chan struct{}
	segment segmentRef
}

// prefetchIfDue reports whether the read of the next segment has started.
func (d *Download) prefetchIfDue() bool {
	if d.startedAt.IsZero() {
		d.startOffset, d.startedAt = d.unread.Start, time.Now()
	}
	sentBytes, remainingBytes := d.unread.Start-d.startOffset, d.currentRange.End-d.unread.Start
	if d.next != nil || sentBytes < rateSampleBytes ||
		time.Since(d.startedAt).Seconds()*float64(remainingBytes)/float64(sentBytes) > prefetchLead.Seconds() {
		return d.next != nil
	}
	ctx, cancel := context.WithCancel(d.ctx)
	next, service, query := &prefetch{cancel: cancel, done: make(chan struct{})}, d.service, d.planSegment(d.currentRange.End)
	d.next = next
	go func() {
		defer close(next.done)
		_ = panics.Catch("request", func() (err error) { // openSegment repeats a read that has failed
			next.segment, err = service.openSharedSegment(ctx, query, spareMemoryOnly)
			return err
		})
	}()
	return true
}

// takePrefetched waits for the prefetch, and hands its segment over. Without one the result is empty.
func (r *readAhead) takePrefetched() (taken segmentRef) {
	if r.next != nil {
		<-r.next.done
		r.next.cancel()
		taken, r.next = r.next.segment, nil
	}
	return taken
}

func (r *readAhead) cancelPrefetch() {
	if r.next != nil {
		r.next.cancel()
		unused := r.takePrefetched()
		unused.release()
	}
}

func (r *readAhead) spillPrefetched(destination *spool.Spool) {
	if r.next == nil {
		return
	}
	select {
	case <-r.next.done:
		r.next.segment.spill(destination)
	default:
	}
}
