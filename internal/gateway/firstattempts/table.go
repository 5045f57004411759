package firstattempts

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// maxEntryCount takes about 15 MB.
	maxEntryCount = 1 << 16
	retention     = 10 * time.Minute
	// maxCallerLead is the lead of a claim's time above which this process may have resumed from a snapshot.
	maxCallerLead = 3 * time.Second
)

// ErrNotFindable fails a first attempt that a retry or a search may have missed.
var ErrNotFindable = errcode.Errorf(errcode.Unavailable, "the first attempt of an upload with %s took too long or has been repeated, so retry it", uploadtoken.AttemptHeader)

// Table is safe for concurrent use.
type Table struct {
	process cluster.ProcessID
	clock   clock.Clock
	// getUploadTime is the clock of the process's tokens and needles.
	getUploadTime func() time.Time

	mutex   sync.Mutex
	entries map[protocol.RegisterKey]*Entry
	// queue has the entries in the order of their insertion.
	queue []*Entry
	// evictedUnixMilli bounds the first attempts that entries may lack.
	evictedUnixMilli int64
	// heartbeatAt is the latest response of the directory, and silenceEndedAt the latest one after uploadtoken.MaxSilence.
	heartbeatAt, silenceEndedAt clock.Instant
	fullTenants                 []cluster.TenantID
}

// Entry is one first attempt, or the fence of one that has not arrived.
type Entry struct {
	table     *Table
	query     protocol.FirstAttemptQuery
	startedAt clock.Instant
	// The table's mutex guards the fields below.
	isFenced, isAcknowledged bool
	id                       objectid.ID
	attributes               protocol.UploadAttributes
}

// New returns the table of process.
func New(process cluster.ProcessID, local clock.Clock, getUploadTime func() time.Time) *Table {
	return &Table{
		process: process, clock: local, getUploadTime: getUploadTime, entries: map[protocol.RegisterKey]*Entry{},
		evictedUnixMilli: math.MinInt64, heartbeatAt: local.Now(),
	}
}

// RecordHeartbeat takes the tenants that have too many retry records in the directory.
func (t *Table) RecordHeartbeat(fullTenants []cluster.TenantID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.Now()
	if now.Sub(t.heartbeatAt) > uploadtoken.MaxSilence {
		t.silenceEndedAt = now
	}
	t.heartbeatAt, t.fullTenants = now, fullTenants
	t.evictEntriesLocked(now)
}

// IsTenantFull reports whether tenant may add no retry record.
func (t *Table) IsTenantFull(tenant cluster.TenantID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Contains(t.fullTenants, tenant)
}

// RecordResumption follows a possible rollback of the process's memory, which may have lost the entry of any attempt so far.
// The process's own clock may still lag behind siteUnixMilli.
func (t *Table) RecordResumption(siteUnixMilli int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictedUnixMilli = max(t.evictedUnixMilli, t.getUploadTime().UnixMilli(), siteUnixMilli)
}

// BeginAttempt returns nil unless the request may skip the register key.
func (t *Table) BeginAttempt(key protocol.RegisterKey, attempt uploadtoken.Attempt) *Entry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The clock is read under the mutex, because ListAttempts sets no fence for an attempt that is no longer timely.
	if attempt.IsRetry || attempt.Token.Process != t.process || t.entries[key] != nil || attempt.FirstUnixMilli <= t.evictedUnixMilli || !attempt.IsTimely(t.getUploadTime()) {
		return nil
	}
	return t.insertEntryLocked(protocol.FirstAttemptQuery{Key: key, FirstUnixMilli: attempt.FirstUnixMilli})
}

func (t *Table) insertEntryLocked(query protocol.FirstAttemptQuery) *Entry {
	entry := &Entry{table: t, query: query, startedAt: t.clock.Now()}
	t.entries[query.Key], t.queue = entry, append(t.queue, entry)
	t.evictEntriesLocked(entry.startedAt)
	return entry
}

func (t *Table) evictEntriesLocked(now clock.Instant) {
	for len(t.queue) > maxEntryCount || len(t.queue) > 0 && now.Sub(t.queue[0].startedAt) > retention {
		t.evictedUnixMilli = max(t.evictedUnixMilli, t.queue[0].query.FirstUnixMilli)
		delete(t.entries, t.queue[0].query.Key)
		t.queue[0], t.queue = nil, t.queue[1:]
	}
}

// GetKey returns the key of the register that the attempt skips.
func (e *Entry) GetKey() protocol.RegisterKey { return e.query.Key }

// CheckFindable returns ErrNotFindable if Acknowledge would.
func (e *Entry) CheckFindable() error {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	return e.checkFindableLocked()
}

// checkFindableLocked fails after a query, and if a directory may have searched the volumes without waiting for the
// attempt, or would not search the time of its needle.
func (e *Entry) checkFindableLocked() error {
	t, now := e.table, e.table.clock.Now()
	wasSilent := now.Sub(t.heartbeatAt) > uploadtoken.MaxSilence || t.silenceEndedAt.Sub(e.startedAt) >= 0
	if age := now.Sub(e.startedAt); e.isFenced || t.entries[e.query.Key] != e || age > uploadtoken.MaxDuration || age > uploadtoken.MaxSilence && wasSilent {
		return ErrNotFindable
	}
	return nil
}

// Acknowledge must be the last check before the response. After nil, a retry may return id, so the object must stay.
func (e *Entry) Acknowledge(id objectid.ID, attributes protocol.UploadAttributes) error {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	err := e.checkFindableLocked()
	e.isAcknowledged, e.id, e.attributes = err == nil, id, attributes
	return err
}

// ClaimAttempt answers protocol.ClaimFirstAttempt.
func (t *Table) ClaimAttempt(claim protocol.FirstAttemptClaim) (protocol.FirstAttempt, error) {
	response, err := t.ListAttempts(protocol.FirstAttemptsRequest{Writer: claim.Writer, Queries: []protocol.FirstAttemptQuery{claim.Query}})
	if err != nil || len(response.Results[0].UnsignedIDs) == 0 && time.UnixMilli(claim.CallerUnixMilli).Sub(t.getUploadTime()) > maxCallerLead {
		return protocol.FirstAttempt{}, err
	}
	return response.Results[0], nil
}

// ListAttempts answers protocol.ListFirstAttempts.
func (t *Table) ListAttempts(request protocol.FirstAttemptsRequest) (response protocol.FirstAttempts, _ error) {
	if request.Writer != t.process {
		return response, errcode.Errorf(errcode.Conflict, "process %s has ended", request.Writer)
	} else if len(request.Queries) > protocol.MaxOutcomeBatch {
		return response, errcode.Errorf(errcode.Invalid, "request has %d queries, expected at most %d", len(request.Queries), protocol.MaxOutcomeBatch)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, query := range request.Queries {
		response.Results = append(response.Results, t.decideQueryLocked(query))
	}
	return response, nil
}

// decideQueryLocked omits the needles of a failed attempt, which the ledger has.
func (t *Table) decideQueryLocked(query protocol.FirstAttemptQuery) protocol.FirstAttempt {
	entry, now := t.entries[query.Key], t.getUploadTime()
	isForgettable := query.FirstUnixMilli <= t.evictedUnixMilli
	switch {
	case entry != nil && entry.isAcknowledged:
		return protocol.FirstAttempt{IsComplete: true, UnsignedIDs: []string{entry.id.FormatUnsigned()}, Attributes: entry.attributes}
	case entry != nil:
		entry.isFenced = true
	case !isForgettable && query.FirstUnixMilli >= now.Add(-uploadtoken.MaxLag).UnixMilli():
		query.FirstUnixMilli = min(query.FirstUnixMilli, now.Add(uploadtoken.MaxLag).UnixMilli()) // a client chose it, and its eviction must not bar later attempts
		t.insertEntryLocked(query)
	}
	return protocol.FirstAttempt{IsComplete: !isForgettable}
}
