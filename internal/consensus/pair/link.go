package pair

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

// LinkTimeout is how long the other site may confirm nothing before the link counts as down.
const LinkTimeout = 1500 * time.Millisecond

// Position is a version of the peer. Only the versions of one nonzero History are comparable.
type Position struct{ History, Version uint64 }

// Status is the state of the pushes to the other site.
type Status struct {
	// ConfirmedEnd is the outbox sequence number below which the other site has committed everything.
	ConfirmedEnd uint64
	// ConfirmedBy is the other site's position at its last confirmation in this term.
	ConfirmedBy Position
	ProgressAt  time.Time
	// RoundTrip is the duration of the last push. It is zero before the first and after a failure.
	RoundTrip time.Duration
	// Problem explains why nothing is being confirmed.
	Problem string
}

// IsUp reports whether the other site has confirmed a push recently.
func (s Status) IsUp() bool { return time.Since(s.ProgressAt) < LinkTimeout }

// Link lets requests wait for the other site's confirmation.
type Link struct {
	mutex  sync.Mutex
	status Status
	// progress is closed and replaced by each confirmation.
	progress chan struct{}
}

func newLink(confirmedEnd uint64) *Link {
	return &Link{status: Status{ConfirmedEnd: confirmedEnd, ProgressAt: time.Now()}, progress: make(chan struct{})}
}

// GetStatus returns the current state.
func (l *Link) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.status
}

// CheckLink returns errcode.LinkDown if a confirmation is not to be expected.
func (l *Link) CheckLink() error { return l.GetStatus().checkLink() }

func (s Status) checkLink() error {
	if s.IsUp() {
		return nil
	}
	silence := time.Since(s.ProgressAt).Round(time.Millisecond)
	return errcode.Errorf(errcode.LinkDown, "the other site's directory has confirmed nothing for %s: %s", silence, s.Problem)
}

// AwaitContact returns once the sites have checked each other's marks in this term, or the link is down.
func (l *Link) AwaitContact(ctx context.Context) error {
	return l.awaitStatus(ctx, func(status Status) bool { return status.ConfirmedBy.History != 0 })
}

// AwaitConfirmedEnd returns once the other site has committed the outbox entries below end, or the link is down.
func (l *Link) AwaitConfirmedEnd(ctx context.Context, end uint64) error {
	return l.awaitStatus(ctx, func(status Status) bool { return status.ConfirmedEnd >= end })
}

func (l *Link) awaitStatus(ctx context.Context, isReached func(Status) bool) error {
	for {
		l.mutex.Lock()
		status, progress := l.status, l.progress
		l.mutex.Unlock()
		if isReached(status) {
			return nil
		}
		if err := status.checkLink(); err != nil {
			return err
		}
		select {
		case <-progress:
		case <-time.After(LinkTimeout - time.Since(status.ProgressAt)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// recordProgress reports whether this is the first confirmation since the start or a failure.
func (l *Link) recordProgress(end uint64, confirmedBy Position, roundTrip time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFirst := l.status.RoundTrip == 0
	if previous := l.status.ConfirmedBy; previous.History == confirmedBy.History { // pushes commit in any order
		confirmedBy.Version = max(confirmedBy.Version, previous.Version)
	}
	l.status = Status{ConfirmedEnd: end, ConfirmedBy: confirmedBy, ProgressAt: time.Now(), RoundTrip: roundTrip}
	close(l.progress)
	l.progress = make(chan struct{})
	return isFirst
}

// recordFailure reports whether this is the first failure since the start or a confirmation.
func (l *Link) recordFailure(err error) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFirst := l.status.Problem == ""
	l.status.RoundTrip, l.status.Problem = 0, err.Error()
	return isFirst
}

// recordScan explains why nothing is confirmed during a full scan.
func (l *Link) recordScan() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.status.Problem = "it is importing this site's state"
}
