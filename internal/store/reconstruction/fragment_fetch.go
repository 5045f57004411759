package reconstruction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	// The last of four ranges takes about as long as hedgeReadCount reads. The quantile has yet to learn that when a
	// holder has just died, and decodes from the page cache lower it.
	hedgeReadCount = 3
	// After unbudgetedHedgeDelay a holder is more likely paused than busy.
	unbudgetedHedgeDelay = 500 * time.Millisecond
)

// fragmentFetch collects the same range of several fragments. Its methods are for one goroutine.
type fragmentFetch struct {
	read   readFunc
	hedges *hedge.Policy
	// maxWait is the longest wait for a disk that the caller accepts.
	maxWait time.Duration
	// diskLatency is what the decoder's own disk predicts for a read.
	diskLatency time.Duration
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
func (f *fragmentFetch) requestSpare(count int) {
	slices.SortStableFunc(f.spares, func(a, b spare) int { return cmp.Compare(a.latency, b.latency) })
	next, worst := f.spares[0], f.spares[len(f.spares)-1]
	result := arrival{fragment: next.fragment, maxWait: f.maxWait}
	if next.latency == 0 && next != worst && len(f.arrived)+len(f.pending)+len(f.spares) > count {
		result.maxWait = min(f.maxWait, max(worst.latency, protocol.IdleDiskLatency))
	}
	f.spares, f.pending = f.spares[1:], append(f.pending, next.fragment)
	go func() {
		result.err = panics.Catch("decode", func() (err error) {
			result.data, err = f.read(result.fragment, result.maxWait)
			return err
		})
		f.arrivals <- result
	}()
}

// awaitRanges returns once count ranges have arrived. It requests no more than that, plus one for each that fails,
// plus one if the last is slow and the budget allows.
func (f *fragmentFetch) awaitRanges(ctx context.Context, count int) error {
	var hedgeTimer <-chan time.Time
	for len(f.arrived) < count {
		if len(f.arrived)+len(f.pending)+len(f.spares) < count {
			return fmt.Errorf("fewer than %d fragments are readable: %w", count, errors.Join(append(f.errs, errFragmentsLost)...))
		}
		for len(f.arrived)+len(f.pending) < count {
			f.requestSpare(count)
		}
		if hedgeTimer == nil && len(f.arrived) == count-1 {
			hedgeTimer = time.After(max(f.hedges.GetDelay(), min(hedgeReadCount*f.diskLatency, unbudgetedHedgeDelay)) - time.Since(f.start))
		}
		select {
		case result := <-f.arrivals:
			f.recordArrival(result)
		case <-hedgeTimer:
			if len(f.spares) == 0 {
				continue
			}
			if time.Since(f.start) >= unbudgetedHedgeDelay || f.hedges.TakeTokens(1) {
				f.isHedged = true
				f.requestSpare(count)
			} else {
				hedgeTimer = time.After(unbudgetedHedgeDelay - time.Since(f.start))
			}
		case <-ctx.Done():
			return fmt.Errorf("fragments %v did not arrive: %w", f.pending, context.Cause(ctx))
		}
	}
	return nil
}

var errFragmentsLost = errors.New("no spare fragment is left")

func (f *fragmentFetch) recordArrival(result arrival) {
	f.pending = slices.DeleteFunc(f.pending, func(fragment int) bool { return fragment == result.fragment })
	if errors.Is(result.err, errcode.ErrBusy) && result.maxWait < f.maxWait {
		f.spares = append(f.spares, spare{result.fragment, max(errcode.GetExpectedLatency(result.err), result.maxWait)})
		return
	}
	if result.err != nil {
		f.errs = append(f.errs, result.err)
		return
	}
	f.arrived, f.pieces[result.fragment] = append(f.arrived, result.fragment), result.data
}

func (f *fragmentFetch) selectRanges(combination []int) erasure.Ranges {
	ranges := erasure.NewRanges(len(combination))
	for _, fragment := range combination {
		ranges[fragment] = f.pieces[fragment].Bytes
	}
	return ranges
}
