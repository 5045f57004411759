// Package snapshotguardtest has a real guard with fake clocks.
package snapshotguardtest

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/clock"
)

// Site is what the guard's dependencies answer.
type Site struct {
	Own, Other sitetime.Count
	Unsettled  []cluster.NeedleKey
	// Paused is added to the clock.
	Paused time.Duration
	// FetchErr fails each call to another process.
	FetchErr error
}

// Machine is safe for concurrent use.
type Machine struct {
	*snapshotguard.Guard
	mutex sync.Mutex
	site  Site
}

// NewMachine returns one whose count is exact and does not lag.
func NewMachine() *Machine {
	count := sitetime.Count{UnixMilli: 1, Certainty: sitetime.Exact}
	m := &Machine{site: Site{Own: count, Other: count}}
	fetchCount := func(context.Context) (sitetime.Count, error) { site := m.getSite(); return site.Other, site.FetchErr }
	start := time.Now()
	m.Guard = snapshotguard.NewGuard(snapshotguard.Options{
		Clock:                clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Since(start) + m.getSite().Paused) }},
		GetOwnCount:          func() sitetime.Count { return m.getSite().Own },
		ListUnsettledNeedles: func() []cluster.NeedleKey { return m.getSite().Unsettled },
		FetchLeaderCount:     fetchCount,
		FetchStoreCount:      func(ctx context.Context, _ cluster.Endpoint) (sitetime.Count, error) { return fetchCount(ctx) },
		Logger:               slog.New(slog.DiscardHandler),
	})
	return m
}

func (m *Machine) getSite() Site {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.site
}

// UpdateSite calls update under the lock.
func (m *Machine) UpdateSite(update func(*Site)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.site)
}

// ResumeFromSnapshot makes the own count lag by 10 s more, while unsettled are the needles in progress.
func (m *Machine) ResumeFromSnapshot(unsettled ...cluster.NeedleKey) {
	m.UpdateSite(func(site *Site) { site.Other.UnixMilli, site.Unsettled = site.Other.UnixMilli+10_000, unsettled })
}
