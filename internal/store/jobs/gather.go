package jobs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/erasure"
	"github.com/mipic/haystore/internal/hedge"
)

const (
	// hedgeFactor makes a fragment slow relative to the others of the same read, whatever the kind of disk.
	hedgeFactor = 2
	// slowHolderMemory is how long a holder that failed or lost to a hedge stays the last choice.
	slowHolderMemory = 2 * time.Second
	maxSlowHolders   = 256
	// Queues on hard disks make the last of four ranges late in many reads. The budget holds a decode to 4.1 ranges.
	hedgePercent = 10
	hedgeBurst   = 16
	// After unbudgetedHedgeDelay a holder is more likely paused than busy.
	unbudgetedHedgeDelay = 500 * time.Millisecond
)

// gathering collects the same range of several fragments. Its methods are for one goroutine.
type gathering struct {
	read   func(fragment int) (buffer.Ref, error)
	hedges *hedgeBudget
	// spares lists the fragments not yet requested, best first.
	spares   []int
	pending  []int
	arrivals chan arrival
	start    time.Time

	// arrived lists the fragments in pieces, in order of arrival.
	arrived  []int
	pieces   window
	failed   []int
	errs     []error
	isHedged bool
}

type arrival struct {
	fragment int
	data     buffer.Ref
	err      error
}

func newGathering(candidates []int, hedges *hedgeBudget, read func(fragment int) (buffer.Ref, error)) *gathering {
	hedges.recordRead()
	return &gathering{read: read, hedges: hedges, spares: candidates, arrivals: make(chan arrival, len(candidates)), start: time.Now()}
}

func (g *gathering) requestSpare() {
	fragment := g.spares[0]
	g.spares, g.pending = g.spares[1:], append(g.pending, fragment)
	go func() {
		data, err := g.read(fragment)
		g.arrivals <- arrival{fragment, data, err}
	}()
}

// awaitRanges returns once count ranges have arrived. It requests no more than that, plus one for each that fails,
// plus one if the last is slow and the budget allows.
func (g *gathering) awaitRanges(ctx context.Context, count int, minHedgeDelay time.Duration) error {
	var hedgeTimer <-chan time.Time
	for len(g.arrived) < count {
		if len(g.arrived)+len(g.pending)+len(g.spares) < count {
			return fmt.Errorf("fewer than %d fragments are readable: %w", count, errors.Join(append(g.errs, errFragmentsLost)...))
		}
		for len(g.arrived)+len(g.pending) < count {
			g.requestSpare()
		}
		if hedgeTimer == nil && len(g.arrived) == count-1 {
			elapsed := time.Since(g.start)
			hedgeTimer = time.After(max(minHedgeDelay, hedgeFactor*elapsed) - elapsed)
		}
		select {
		case result := <-g.arrivals:
			g.recordArrival(result)
		case <-hedgeTimer:
			if len(g.spares) == 0 {
				continue
			}
			if time.Since(g.start) >= unbudgetedHedgeDelay || g.hedges.takeHedge() {
				g.isHedged = true
				g.requestSpare()
			} else {
				hedgeTimer = time.After(unbudgetedHedgeDelay - time.Since(g.start))
			}
		case <-ctx.Done():
			return fmt.Errorf("fragments %v did not arrive: %w", g.pending, context.Cause(ctx))
		}
	}
	return nil
}

var errFragmentsLost = errors.New("no spare fragment is left")

func (g *gathering) recordArrival(result arrival) {
	g.pending = slices.DeleteFunc(g.pending, func(fragment int) bool { return fragment == result.fragment })
	if result.err != nil {
		g.failed, g.errs = append(g.failed, result.fragment), append(g.errs, result.err)
		return
	}
	g.arrived, g.pieces[result.fragment] = append(g.arrived, result.fragment), result.data
}

func (g *gathering) selectRanges(combination [cluster.DataFragments]int) (ranges erasure.Ranges) {
	for _, fragment := range combination {
		ranges[fragment] = g.pieces[fragment].Bytes
	}
	return ranges
}

// hedgeBudget bounds the spare ranges that all of a store's degraded reads request.
type hedgeBudget struct {
	mutex  sync.Mutex
	budget hedge.Budget
}

func (h *hedgeBudget) recordRead() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.budget.Percent, h.budget.Burst = hedgePercent, hedgeBurst
	h.budget.RecordRequest()
}

func (h *hedgeBudget) takeHedge() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.budget.TakeHedge()
}

// slowHolders remembers the fragment holders that recently failed or lost to a hedge, so that one read rather than
// every read pays for finding out.
type slowHolders struct {
	mutex    sync.Mutex
	expiries map[cluster.Endpoint]time.Time
}

func (s *slowHolders) addHolder(holder cluster.Endpoint, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.expiries == nil || len(s.expiries) >= maxSlowHolders {
		s.expiries = map[cluster.Endpoint]time.Time{}
	}
	s.expiries[holder] = now.Add(slowHolderMemory)
}

func (s *slowHolders) isSlow(holder cluster.Endpoint, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Before(s.expiries[holder])
}
