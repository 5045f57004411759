// Package snapshotguardtest has a real guard with fake clocks.
package snapshotguardtest

import (
	"context"
	"log/slog"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/sitetime"
)

// Site is what the guard's dependencies answer.
type Site struct {
	Own, Other sitetime.Count
	Unsettled  []cluster.NeedleKey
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
	m.Guard = snapshotguard.NewGuard(snapshotguard.Options{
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
