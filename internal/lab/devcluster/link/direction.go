package link

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	maxSegmentBytes = 256 << 10
	minSegmentBytes = 1500
	// pacingInterval is how long one segment occupies a link with limited bandwidth. It bounds how long a
	// connection waits for each of its competitors.
	pacingInterval = time.Millisecond
)

// direction is the state that all connections share for the bytes that one site sends.
type direction struct {
	deliveredBytes atomic.Int64

	mutex     sync.Mutex
	delay     time.Duration
	jitter    time.Duration
	bandwidth Bandwidth
	// busyUntil is when the segments scheduled so far have been transmitted.
	busyUntil time.Time
	// healed is nil unless the direction is cut, and is closed when the cut ends.
	healed chan struct{}
}

func (d *direction) applyConditions(conditions Conditions, isCut bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.delay, d.jitter, d.bandwidth = conditions.RoundTrip/2, conditions.Jitter/2, conditions.Bandwidth
	d.busyUntil = time.Time{}
	if isCut && d.healed == nil {
		d.healed = make(chan struct{})
	} else if !isCut && d.healed != nil {
		close(d.healed)
		d.healed = nil
	}
}

// waitUntilHealed returns at once if the direction is not cut.
func (d *direction) waitUntilHealed(ctx context.Context) error {
	d.mutex.Lock()
	healed := d.healed
	d.mutex.Unlock()
	if healed == nil {
		return nil
	}
	select {
	case <-healed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *direction) getSegmentLimit() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bandwidth == 0 {
		return maxSegmentBytes
	}
	return min(max(int(float64(d.bandwidth)/8*pacingInterval.Seconds()), minSegmentBytes), maxSegmentBytes)
}

// scheduleSegment reserves bandwidth, and returns when the segment has been transmitted and when it arrives.
func (d *direction) scheduleSegment(now time.Time, byteCount int) (transmitted, arrival time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	transmitted = now
	if d.bandwidth != 0 {
		if d.busyUntil.After(now) {
			transmitted = d.busyUntil
		}
		transmitted = transmitted.Add(time.Duration(float64(byteCount) * 8 / float64(d.bandwidth) * float64(time.Second)))
		d.busyUntil = transmitted
	}
	return transmitted, transmitted.Add(d.delay + rand.N(d.jitter+1))
}

// sendSignal waits for as long as a packet without payload takes to arrive.
func (d *direction) sendSignal(ctx context.Context) error {
	if err := d.waitUntilHealed(ctx); err != nil {
		return err
	}
	_, arrival := d.scheduleSegment(time.Now(), 0)
	wakeup.SleepUntil(arrival)
	return d.waitUntilHealed(ctx)
}
