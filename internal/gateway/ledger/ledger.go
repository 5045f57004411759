// Package ledger tracks the outcome of each needle that a gateway appends, until its directory has committed that. Nothing
// depends on its memory: after a crash the directory takes every unreported needle as unacknowledged. See
// docs/design/upload-outcomes.md.
package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// reportDelay separates an outcome from its report, so that the response has left the machine, or the discard has committed.
	reportDelay = 3 * time.Second
	// reportTimeout also bounds the delay of a shutdown.
	reportTimeout = 2 * time.Second
	// maxFailedCount bounds the entries that an outage of the directory accumulates.
	maxFailedCount = 50_000
)

var errFull = errcode.Errorf(errcode.Unavailable, "the directory has yet to record %d failed uploads of this gateway", maxFailedCount)

// Ledger is safe for concurrent use.
type Ledger struct {
	sendReport  func(context.Context, protocol.OutcomeReport) error
	writer      cluster.ProcessID
	failedCount atomic.Int64

	mutex sync.Mutex
	// entries has those in progress, and the failed ones and retries that are unreported.
	entries map[*Entry]struct{}
	// appendedCounts has the volumes with needles that no report has covered.
	appendedCounts     map[cluster.VolumeID]cluster.Sequence
	usage              usageTable
	tenantFailedCounts map[cluster.TenantID]int64
	// unreportedBytes sums the objects that were acknowledged since the last delivered report.
	unreportedBytes map[cluster.TenantID]int64
	hasReportFailed atomic.Bool
}

// Entry is one append of an object, a manifest, a part or a chunk.
type Entry struct {
	ledger *Ledger
	origin metadata.UploadOrigin
	// The ledger's mutex guards the fields below.
	attempts []objectid.ID
	// retry, unless zero, is reported whatever the outcome.
	retry                                    metadata.Retry
	isAcknowledged, awaitsReport, isInReport bool
}

// New returns the ledger of the process writer. sendReport calls protocol.ReportOutcomes.
func New(writer cluster.ProcessID, sendReport func(context.Context, protocol.OutcomeReport) error) *Ledger {
	return &Ledger{
		sendReport: sendReport, writer: writer, entries: map[*Entry]struct{}{}, appendedCounts: map[cluster.VolumeID]cluster.Sequence{},
		usage: usageTable{}, tenantFailedCounts: map[cluster.TenantID]int64{}, unreportedBytes: map[cluster.TenantID]int64{},
	}
}

// CheckCapacity returns the error with which uploads are refused while the ledger is full.
func (l *Ledger) CheckCapacity() error {
	if l.failedCount.Load() >= maxFailedCount {
		return errFull
	}
	return nil
}

// CheckTenantShare refuses the uploads of a tenant that has more failed entries than the ledger has room left. One
// tenant can thus fill only half of it.
func (l *Ledger) CheckTenantShare(tenant cluster.TenantID) error {
	freeCount := maxFailedCount - l.failedCount.Load()
	if freeCount > maxFailedCount/2 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := l.tenantFailedCounts[tenant]; count >= freeCount {
		return errcode.Errorf(errcode.Busy, "the directory has yet to record %d failed uploads of tenant %d", count, tenant)
	}
	return nil
}

func (l *Ledger) countFailureLocked(entry *Entry, change int64) {
	l.failedCount.Add(change)
	l.tenantFailedCounts[entry.attempts[0].Tenant] += change
}

// NewEntry returns an entry whose RecordOutcome the caller must call once.
func (l *Ledger) NewEntry(origin metadata.UploadOrigin) *Entry {
	return &Entry{ledger: l, origin: origin}
}

// SetRetry precedes AddAttempt. Until RecordOutcome, a zero retry withdraws a record that is committed.
func (e *Entry) SetRetry(retry metadata.Retry) {
	e.ledger.mutex.Lock()
	defer e.ledger.mutex.Unlock()
	e.retry = retry
}

// AddAttempt takes each needle as soon as it is sent to its volume.
func (e *Entry) AddAttempt(id objectid.ID) {
	l := e.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendedCounts[id.Needle.Volume] = max(l.appendedCounts[id.Needle.Volume], id.Needle.Sequence+1)
	e.attempts, l.entries[e] = append(e.attempts, id), struct{}{}
}

// RecordOutcome ends the entry, which may be nil. isAcknowledged means that a response, or for a chunk its upload's state, has the ID.
func (e *Entry) RecordOutcome(isAcknowledged bool) {
	if e == nil {
		return
	}
	l := e.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	e.isAcknowledged, e.awaitsReport = isAcknowledged, len(e.attempts) > 0 && (!isAcknowledged || e.retry != metadata.Retry{})
	if e.awaitsReport {
		l.countFailureLocked(e, 1)
	} else {
		delete(l.entries, e)
	}
	if isAcknowledged && len(e.attempts) > 0 && e.origin.IsObject() {
		id := e.attempts[len(e.attempts)-1] // only the last attempt can win
		l.usage.addObject(id)
		l.unreportedBytes[id.Tenant] += id.Size
	}
}

// listUnsettledAttempts omits those of an acknowledged retry, which awaits only the report of its record.
func (e *Entry) listUnsettledAttempts() []objectid.ID {
	if e.isAcknowledged {
		return nil
	}
	return e.attempts
}

func (e *Entry) addToReport(report *protocol.OutcomeReport) {
	for _, id := range e.listUnsettledAttempts() {
		report.Needles = append(report.Needles, metadata.UnacknowledgedNeedle{ID: id.FormatUnsigned(), Origin: e.origin})
	}
	if id := e.attempts[len(e.attempts)-1]; e.retry != (metadata.Retry{}) {
		report.Retries = append(report.Retries, e.retry.NewLink(id.FormatUnsigned(), id.Checksum))
	}
}

// ListUnreportedNeedles serves protocol.ListUnreportedNeedles.
func (l *Ledger) ListUnreportedNeedles(context.Context, protocol.Empty) (protocol.OutcomeReport, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := protocol.OutcomeReport{Writer: l.writer}
	if len(l.entries) > protocol.MaxOutcomeBatch {
		return response, errcode.Errorf(errcode.Overloaded, "the gateway has %d unreported uploads, and lists at most %d", len(l.entries), protocol.MaxOutcomeBatch)
	}
	for entry := range l.entries {
		entry.addToReport(&response)
	}
	return response, nil
}

// ListUnsettledNeedles returns the attempts of all entries.
func (l *Ledger) ListUnsettledNeedles() (needles []cluster.NeedleKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for entry := range l.entries {
		for _, id := range entry.listUnsettledAttempts() {
			needles = append(needles, id.Needle)
		}
	}
	return needles
}

// Run reports until ctx ends, and then once more without a delay.
func (l *Ledger) Run(ctx context.Context) {
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil
		counts, failed := l.beginReport()
		if wakeup.Sleep(ctx, reportDelay); isLast {
			lastCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
			l.finishReport(lastCtx, counts, failed)
			cancel()
		} else if ctx.Err() == nil {
			l.finishReport(ctx, counts, failed)
		}
	}
}

// beginReport returns the failed entries, and the counts that their report may cover.
func (l *Ledger) beginReport() (counts map[cluster.VolumeID]cluster.Sequence, failed []*Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for entry := range l.entries {
		if entry.isInReport = entry.awaitsReport; entry.isInReport {
			failed = append(failed, entry)
		}
	}
	counts = maps.Clone(l.appendedCounts)
	l.limitCountsLocked(counts)
	for _, entry := range failed {
		entry.isInReport = false
	}
	return counts, failed
}

// limitCountsLocked lowers counts to the first needle of each volume that is unsettled and not in the report.
func (l *Ledger) limitCountsLocked(counts map[cluster.VolumeID]cluster.Sequence) {
	for entry := range l.entries {
		for _, id := range entry.attempts {
			if !entry.isInReport && id.Needle.Sequence < counts[id.Needle.Volume] {
				counts[id.Needle.Volume] = id.Needle.Sequence
			}
		}
	}
}

// finishReport sends the result of beginReport, in as many batches as it needs. After a failure the next report repeats the rest.
func (l *Ledger) finishReport(ctx context.Context, counts map[cluster.VolumeID]cluster.Sequence, failed []*Entry) {
	for isFirst := true; len(counts) > 0 && (isFirst || len(failed) > 0); isFirst = false {
		entryCount, err := l.sendBatch(ctx, maps.Clone(counts), failed)
		if err != nil {
			return
		}
		failed = failed[entryCount:]
	}
}

// sendBatch reports the first entryCount entries of failed.
func (l *Ledger) sendBatch(ctx context.Context, counts map[cluster.VolumeID]cluster.Sequence, failed []*Entry) (entryCount int, _ error) {
	l.mutex.Lock()
	report := protocol.OutcomeReport{Writer: l.writer}
	for ; entryCount < len(failed) && len(report.Needles)+len(report.Retries)+len(failed[entryCount].attempts) <= protocol.MaxOutcomeBatch; entryCount++ {
		failed[entryCount].isInReport = true
		failed[entryCount].addToReport(&report)
	}
	l.limitCountsLocked(counts) // AddAttempt of a needle may have followed that of its successor
	for _, volume := range slices.Sorted(maps.Keys(counts))[:min(len(counts), protocol.MaxOutcomeBatch)] {
		report.Counts = append(report.Counts, metadata.SettledCount{Volume: volume, NeedleCount: counts[volume], Usage: l.usage.listRanges(volume, counts[volume])})
	}
	report.UnsettledUsage = l.usage.sumUnsentObjects()
	reportedBytes := maps.Clone(l.unreportedBytes)
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	err := l.sendReport(ctx, report)
	if l.hasReportFailed.Store(err != nil); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for tenant, byteCount := range reportedBytes {
		if l.unreportedBytes[tenant] -= byteCount; l.unreportedBytes[tenant] == 0 {
			delete(l.unreportedBytes, tenant)
		}
	}
	for _, entry := range failed[:entryCount] {
		delete(l.entries, entry)
		l.countFailureLocked(entry, -1)
	}
	for _, count := range report.Counts {
		l.usage.removeRanges(count.Volume, count.NeedleCount)
		if l.appendedCounts[count.Volume] == count.NeedleCount {
			delete(l.appendedCounts, count.Volume)
		}
	}
	return entryCount, nil
}
