package reconstruction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// Queues on hard disks make the last of four ranges late in many reads. The budget holds a decode to 4.1 ranges.
	hedgePercent = 10
	hedgeBurst   = 16
	// After unbudgetedHedgeDelay a holder is more likely paused than busy.
	unbudgetedHedgeDelay = 500 * time.Millisecond
)

// fragmentFetch collects the same range of several fragments. Its methods are for one goroutine.
type fragmentFetch struct {
	read   readFunc
	hedges *hedge.Policy
	// maxWait is the longest wait for a disk that the caller accepts.
	maxWait time.Duration
	// spares lists the fragments that can be requested, best first.
	spares   []spare
	pending  []int
	arrivals chan arrival
	start    time.Time

	// arrived lists the fragments in pieces, in order of arrival.
	arrived  []int
	pieces   source.Window
	errs     []error
	isHedged bool
}

type readFunc func(fragment int, maxWait time.Duration) (buffer.Ref, error)

type spare struct {
	fragment int
	// latency is zero unless the fragment's holder is impaired, or has refused with this prediction.
	latency time.Duration
}

type arrival struct {
	fragment int
	maxWait  time.Duration
	data     buffer.Ref
	err      error
}

func newFragmentFetch(candidates []spare, maxWait time.Duration, hedges *hedge.Policy, read readFunc) *fragmentFetch {
	return &fragmentFetch{read: read, hedges: hedges, maxWait: maxWait, spares: candidates, arrivals: make(chan arrival, len(candidates)), start: time.Now()}
}

// requestSpare requests the best spare. While more than count fragments are available, its holder refuses unless it
// predicts a lower latency than the worst spare, so the fetch reads from the shortest queues without an extra seek.
func (g *fragmentFetch) requestSpare(count int) {
	slices.SortStableFunc(g.spares, func(a, b spare) int { return cmp.Compare(a.latency, b.latency) })
	next, worst := g.spares[0], g.spares[len(g.spares)-1]
	result := arrival{fragment: next.fragment, maxWait: g.maxWait}
	if next.latency == 0 && next != worst && len(g.arrived)+len(g.pending)+len(g.spares) > count {
		result.maxWait = min(g.maxWait, max(worst.latency, protocol.IdleDiskLatency))
	}
	g.spares, g.pending = g.spares[1:], append(g.pending, next.fragment)
	go func() {
		result.err = panics.Catch("decode", func() (err error) {
			result.data, err = g.read(result.fragment, result.maxWait)
			return err
		})
		g.arrivals <- result
	}()
}

// awaitRanges returns once count ranges have arrived. It requests no more than that, plus one for each that fails,
// plus one if the last is slow and the budget allows.
func (g *fragmentFetch) awaitRanges(ctx context.Context, count int) error {
	var hedgeTimer <-chan time.Time
	for len(g.arrived) < count {
		if len(g.arrived)+len(g.pending)+len(g.spares) < count {
			return fmt.Errorf("fewer than %d fragments are readable: %w", count, errors.Join(append(g.errs, errFragmentsLost)...))
		}
		for len(g.arrived)+len(g.pending) < count {
			g.requestSpare(count)
		}
		if hedgeTimer == nil && len(g.arrived) == count-1 {
			hedgeTimer = time.After(g.hedges.GetDelay() - time.Since(g.start))
		}
		select {
		case result := <-g.arrivals:
			g.recordArrival(result)
		case <-hedgeTimer:
			if len(g.spares) == 0 {
				continue
			}
			if time.Since(g.start) >= unbudgetedHedgeDelay || g.hedges.TakeTokens(1) {
				g.isHedged = true
				g.requestSpare(count)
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

func (g *fragmentFetch) recordArrival(result arrival) {
	g.pending = slices.DeleteFunc(g.pending, func(fragment int) bool { return fragment == result.fragment })
	if errors.Is(result.err, errcode.ErrBusy) && result.maxWait < g.maxWait {
		g.spares = append(g.spares, spare{result.fragment, max(errcode.GetExpectedLatency(result.err), result.maxWait)})
		return
	}
	if result.err != nil {
		g.errs = append(g.errs, result.err)
		return
	}
	g.arrived, g.pieces[result.fragment] = append(g.arrived, result.fragment), result.data
}

func (g *fragmentFetch) selectRanges(combination [cluster.DataFragments]int) (ranges erasure.Ranges) {
	for _, fragment := range combination {
		ranges[fragment] = g.pieces[fragment].Bytes
	}
	return ranges
}
