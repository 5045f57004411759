package objects

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	attemptReportTimeout = 2 * time.Second
	// maxAttemptCount bounds the watched attempts, and the settled ones of the next report.
	maxAttemptCount = 5000
	// A slot is read again after a tenth of its attempt's age, within these limits.
	minWatchInterval, maxWatchInterval = time.Second, 30 * time.Second
)

// watchedAttempt is an append of another gateway. Only Run changes it.
type watchedAttempt struct {
	needle            cluster.NeedleKey
	slot              Slot
	reportedAt, dueAt time.Time
	// linkedID is the slot's object to which needle was last linked.
	linkedID string
}

// AttemptWatcher lets the erasure check find the duplicates of a gateway that has stopped. It reports each append for
// a slot to a gateway of the other site, and links the appends that others report and do not settle. It deletes nothing.
type AttemptWatcher struct {
	service  *Service
	reported wakeup.Signal

	mutex   sync.Mutex
	watched map[cluster.NeedleKey]*watchedAttempt
	// settled has this gateway's needles for the next report.
	settled []cluster.NeedleKey
}

func newAttemptWatcher(service *Service) *AttemptWatcher {
	return &AttemptWatcher{service: service, reported: wakeup.NewSignal(), watched: map[cluster.NeedleKey]*watchedAttempt{}}
}

// reportAttempt does not wait, so the report crosses the link together with the needle.
func (w *AttemptWatcher) reportAttempt(slot Slot, needle cluster.NeedleKey) {
	s := w.service
	if s.Registers.GetLayout() == nil { // cluster version 2 has no copy links
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	report := protocol.AttemptReport{Needle: needle, SlotSite: slot.Name.Site, SlotKey: slot.Name.Key, SlotLifetime: slot.Lifetime, Settled: w.settled}
	w.settled = nil
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), attemptReportTimeout)
		defer cancel()
		_ = rpc.CallAny(ctx, s.Client, s.Link.ListPeerGateways(), protocol.ReportAttempt, report) // the Settler's file has the needle too
	}()
}

// markSettled spares the other gateway the reads of a slot.
func (w *AttemptWatcher) markSettled(needles []cluster.NeedleKey) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.settled)+len(needles) <= maxAttemptCount {
		w.settled = append(w.settled, needles...)
	}
}

// WatchAttempt serves protocol.ReportAttempt.
func (w *AttemptWatcher) WatchAttempt(_ context.Context, report protocol.AttemptReport) (protocol.Empty, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, needle := range report.Settled {
		delete(w.watched, needle)
	}
	if len(w.watched) >= maxAttemptCount {
		return protocol.Empty{}, errcode.Errorf(errcode.Overloaded, "the gateway watches %d attempts, which is its limit", len(w.watched))
	}
	slot, now := Slot{Name: RegisterName{Site: report.SlotSite, Key: report.SlotKey}, Lifetime: report.SlotLifetime}, time.Now()
	w.watched[report.Needle] = &watchedAttempt{needle: report.Needle, slot: slot, reportedAt: now, dueAt: now.Add(minWatchInterval)}
	w.reported.Notify()
	return protocol.Empty{}, nil
}

// Run reads the slots of the watched attempts until ctx ends.
func (w *AttemptWatcher) Run(ctx context.Context) {
	for w.reported.WaitIndefinitely(ctx); ctx.Err() == nil; w.reported.WaitIndefinitely(ctx) {
		var reads errgroup.Group
		reads.SetLimit(maxConcurrentSettles)
		for _, attempt := range w.listDueAttempts() {
			reads.Go(func() error { return w.linkAttempt(ctx, attempt) })
		}
		_ = reads.Wait() // each attempt is due again later
		wakeup.Sleep(ctx, minWatchInterval)
	}
}

// listDueAttempts also drops the attempts that have outlasted their slots, and wakes Run again if any remain.
func (w *AttemptWatcher) listDueAttempts() []*watchedAttempt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(w.watched, func(_ cluster.NeedleKey, attempt *watchedAttempt) bool {
		return now.Sub(attempt.reportedAt) > attempt.slot.Lifetime
	})
	if len(w.watched) > 0 {
		w.reported.Notify()
	}
	attempts := slices.SortedFunc(maps.Values(w.watched), func(first, second *watchedAttempt) int { return compareNeedles(first.needle, second.needle) })
	return slices.DeleteFunc(attempts, func(attempt *watchedAttempt) bool { return now.Before(attempt.dueAt) })
}

// linkAttempt stops watching attempt once its slot has that needle, or another object that cannot be revoked.
func (w *AttemptWatcher) linkAttempt(ctx context.Context, attempt *watchedAttempt) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	attempt.dueAt = time.Now().Add(min(time.Since(attempt.reportedAt)/10, maxWatchInterval))
	opened, err := w.service.openSlot(ctx, attempt.slot)
	if err != nil {
		return err
	}
	chosen, id, err := readSlotObject(ctx, opened)
	if err != nil {
		return err
	}
	if duplicate := id; id.Needle != attempt.needle && chosen.ObjectID != attempt.linkedID {
		duplicate.Needle, attempt.linkedID = attempt.needle, chosen.ObjectID
		w.service.Deletion.LinkCopies(ctx, id.Needle, duplicate)
	}
	if id.Needle == attempt.needle || !chosen.IsRevocable {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.watched, attempt.needle)
	}
	return nil
}
