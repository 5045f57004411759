// Package snapshotguard protects the needles of a gateway that may have resumed from a snapshot of its memory. Such a gateway
// sees uploads fail that it has acknowledged since the snapshot. If its clock counts the time from the snapshot to the
// resumption, it looks like any paused process. Otherwise its elapsed time lags behind that of other processes.
package snapshotguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxLag exceeds the age of the reading in a heartbeat's response. It is also the longest pause that may go unnoticed.
const maxLag = 3 * time.Second

const pauseCheckInterval = 500 * time.Millisecond

// Options are the dependencies of a Guard.
type Options struct {
	Clock clock.Clock
	// GetOwnCount returns the elapsed time as this process has continued it.
	GetOwnCount func() sitetime.Count
	// ListUnsettledNeedles returns the attempts of the uploads in progress, and of the unreported failed ones.
	ListUnsettledNeedles func() []cluster.NeedleKey
	// OnResumption, unless nil, follows each detected pause or lag. It takes a lower bound of the site's time.
	OnResumption     func(siteUnixMilli int64)
	FetchLeaderCount func(context.Context) (sitetime.Count, error)
	FetchStoreCount  func(context.Context, cluster.Endpoint) (sitetime.Count, error)
	Logger           *slog.Logger
}

// Guard is safe for concurrent use. A nil one keeps no needle.
type Guard struct {
	options Options

	mutex sync.Mutex
	// checkedAt is the time of the last detectPauseLocked, or nil.
	checkedAt *clock.Instant
	// knownLag has been detected, and no heartbeat has corrected it yet.
	knownLag time.Duration
	isKept   map[cluster.NeedleKey]bool
}

// NewGuard returns a guard that has detected no lag.
func NewGuard(options Options) *Guard {
	return &Guard{options: options, isKept: map[cluster.NeedleKey]bool{}}
}

// Run detects pauses until ctx ends. Without it, none is detected.
func (g *Guard) Run(ctx context.Context) {
	g.setCheckedAt(new(g.options.Clock.Now()))
	defer g.setCheckedAt(nil)
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, pauseCheckInterval) {
		g.DetectPause()
	}
}

// DetectPause is for a caller that may be scheduled before Run.
func (g *Guard) DetectPause() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.detectPauseLocked()
}

func (g *Guard) setCheckedAt(instant *clock.Instant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.checkedAt = instant
}

func (g *Guard) detectPauseLocked() {
	if g.checkedAt == nil {
		return
	}
	now := g.options.Clock.Now()
	if pause := now.Sub(*g.checkedAt); pause > maxLag {
		g.keepUnsettledLocked("the process was paused", pause, 0)
	}
	*g.checkedAt = now
}

// IsKept reports whether the needle may be acknowledged. A negative answer holds only after a check that began after the
// decision to discard it.
func (g *Guard) IsKept(key cluster.NeedleKey) bool {
	if g == nil {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.detectPauseLocked() // the caller may be scheduled before Run
	return g.isKept[key]
}

// RecordHeartbeat takes the leader's count, and calls followLeader, which corrects the own count.
func (g *Guard) RecordHeartbeat(leader sitetime.Count, followLeader func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.compareCountLocked(leader)
	followLeader()
	g.knownLag = 0
}

// CheckWithLeader compares the own count with that of the directory.
func (g *Guard) CheckWithLeader(ctx context.Context) error {
	if !g.canCompare() {
		return nil
	}
	count, err := g.options.FetchLeaderCount(ctx)
	if err == nil {
		g.compareCount(count)
	}
	return err
}

// CheckWithStores compares the own count with that of the first of stores that answers. They are other nodes of this site.
func (g *Guard) CheckWithStores(ctx context.Context, stores []cluster.Endpoint) (err error) {
	if !g.canCompare() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(stores))
	for _, store := range stores {
		go func() {
			count, err := g.options.FetchStoreCount(ctx, store)
			if err == nil {
				g.compareCount(count)
			}
			results <- err
		}()
	}
	for range stores {
		result := <-results
		if result == nil {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("fetch the elapsed time of a store: %w", result))
	}
	return err
}

func (g *Guard) canCompare() bool {
	return g != nil && g.options.GetOwnCount().Certainty == sitetime.Exact
}

func (g *Guard) compareCount(other sitetime.Count) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.compareCountLocked(other)
}

// compareCountLocked ignores a count that may omit an outage, since those differ between running processes.
func (g *Guard) compareCountLocked(other sitetime.Count) {
	own := g.options.GetOwnCount()
	lag := time.Duration(other.UnixMilli-own.UnixMilli) * time.Millisecond
	if own.Certainty != sitetime.Exact || other.Certainty != sitetime.Exact || own.Generation != other.Generation || lag <= g.knownLag+maxLag {
		return
	}
	g.knownLag = lag
	g.keepUnsettledLocked("the monotonic clock has omitted time", lag, other.UnixMilli)
}

func (g *Guard) keepUnsettledLocked(cause string, duration time.Duration, siteUnixMilli int64) {
	if g.options.OnResumption != nil {
		g.options.OnResumption(siteUnixMilli)
	}
	needles := g.options.ListUnsettledNeedles()
	for _, key := range needles {
		g.isKept[key] = true
	}
	g.options.Logger.Warn(cause+", as after a snapshot of the memory; the needles of uploads in progress are kept", "duration", duration, "needle_count", len(needles))
}
