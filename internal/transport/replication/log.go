package replication

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxPendingBytes leaves room below the stores' limit for the record that crosses it.
const maxPendingBytes = protocol.MaxAppendBacklog / 2

// maxLagBytes bounds the committed records that stay in memory for a replica that has yet to confirm them.
const maxLagBytes = 32 << 20

// Replicas carries a Log's records to its stores. No method blocks or calls the Log.
type Replicas interface {
	// SendRecord takes over the reference.
	SendRecord(record buffer.Ref)
	Close()
}

// ReplicaSet marks replicas, indexed by site and as cluster.Volume.ListWriteReplicas is.
type ReplicaSet [2][cluster.MaxWriteReplicasPerSite]bool

// CountInSite returns the number of marked replicas in site.
func (s ReplicaSet) CountInSite(site cluster.Site) (count int) {
	for _, isMarked := range s[site] {
		if isMarked {
			count++
		}
	}
	return count
}

// BlocksCommits reports whether one of the sites has fewer than two write replicas of volume outside the set.
func (s ReplicaSet) BlocksCommits(volume *cluster.Volume) bool {
	return s.CountInSite(cluster.SiteA) >= volume.GetReadQuorum(cluster.SiteA) || s.CountInSite(cluster.SiteB) >= volume.GetReadQuorum(cluster.SiteB)
}

// Log is the writer's end of one volume. It decides which appends are committed, and so the volume's exact length. It
// has no timeouts: what to do about a slow replica is up to its owner.
//
// The failure of any replica ends the log, even if the others could go on. A reset connection may be the first sign that the
// writer has resumed from a snapshot, and is about to reuse sequence numbers.
type Log struct {
	Volume cluster.Volume
	// newVolumeBytes is that of protocol.OpenAppendRequest.
	newVolumeBytes int64
	// LagMemory, unless nil, is charged for the lagging records. It is set before the first append.
	LagMemory *memory.Pool
	changed   wakeup.Signal
	// flushRecords, unless nil, ends the delay of the records for this site. It is set before the first append.
	flushRecords func()

	// appendMutex orders the appends. It is acquired before mutex, and held while a record is bound, which may copy it.
	appendMutex sync.Mutex
	replicas    Replicas

	mutex    sync.Mutex
	progress [2][]progress
	// pending holds the entries from committedCount on.
	pending             []*Entry
	committedCount      cluster.Sequence
	pendingBytes        int
	sizeBytes, maxBytes int64
	lastCommitted       EntryStatus
	// lagging has the committed entries that a replica has yet to confirm. It ends at committedCount.
	lagging  []laggingEntry
	lagBytes int
	// failure is final. No entry is committed afterwards, so committedCount covers every ID.
	failure error
	failed  ReplicaSet
}

type laggingEntry struct {
	*Entry
	grant memory.Grant
}

// Entry is one needle in a Log.
type Entry struct {
	Key     cluster.NeedleKey
	header  needle.Header
	log     *Log
	changed wakeup.Signal
	status  EntryStatus
	// isWatched notifies changed of each confirmation once a site has the record.
	isWatched bool
}

// EntryStatus has the zero time for each step that is still to come.
type EntryStatus struct {
	RecordBytes int
	AppendedAt  time.Time
	// DeliveredAt is when a relay in the other site was known to have the record.
	DeliveredAt time.Time
	// DurableAt is, by site, when two of its stores had confirmed the record. CommittedAt is the later of the two.
	DurableAt   [2]time.Time
	CommittedAt time.Time
	// Unconfirmed marks the replicas that have yet to confirm the record, except the writer's own while it may wait for another.
	Unconfirmed ReplicaSet
	// IsAborted means that the entry will never be committed.
	IsAborted bool
	// IsOffered means that the name table may bind the needle on the evidence of its stores, even if it is aborted.
	IsOffered bool
}

// LogStatus is a snapshot of a Log.
type LogStatus struct {
	// Oldest is the oldest entry that is not committed. Each is zero if there is none.
	Oldest, LastCommitted EntryStatus
	// OldestLagging is the oldest committed entry that a replica has yet to confirm, or zero.
	OldestLagging EntryStatus
	// EntryCount includes the entries that are not committed.
	EntryCount, CommittedCount cluster.Sequence
	// Unopened marks the replicas whose creation is unconfirmed.
	Unopened ReplicaSet
	// SealRequesters marks those that have reported protocol.ErrSealRequested, which makes the log nearly full.
	SealRequesters ReplicaSet
	// IsNearlyFull tells when to open the successor. HasRoom is false, too, while too many bytes are pending or lag.
	IsNearlyFull, IsFull, HasRoom bool
	// Failure is why the log has ended, and Failed marks the replica that caused it.
	Failure error
	Failed  ReplicaSet
}

// NewLog returns an empty log, whose replicas open returns. It notifies changed when a replica opens or fails, and
// about appends and commits while the volume is nearly full.
func NewLog(volume cluster.Volume, maxBytes int64, changed wakeup.Signal, open func(*Log) Replicas) *Log {
	l := &Log{Volume: volume, maxBytes: maxBytes, changed: changed}
	if volume.DefersOwnReplica { // set since cluster version 6, whose relays know frameSealRequested
		l.newVolumeBytes = min(maxBytes, protocol.MaxNewVolumeBytes)
	}
	for site := range cluster.Site(2) {
		l.progress[site] = make([]progress, volume.CountWriteReplicas(site))
	}
	l.replicas = open(l)
	return l
}

// Append sends the record as the next needle, or returns nil if the log has no room. It notifies changed when the entry is
// delivered, committed or aborted.
func (l *Log) Append(builder *needle.RecordBuilder, changed wakeup.Signal) *Entry {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	entry := l.addEntry(builder.Header, builder.Header.Layout.GetRecordLength(), changed)
	if entry != nil {
		l.replicas.SendRecord(builder.Bind(entry.Key, l.Volume.Salt))
	}
	return entry
}

func (l *Log) addEntry(header needle.Header, recordBytes int, changed wakeup.Signal) *Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasRoomLocked() {
		return nil
	}
	header.Key = cluster.NeedleKey{Volume: l.Volume.ID, Sequence: l.getEntryCountLocked()}
	entry := &Entry{
		Key: header.Key, header: header, log: l, changed: changed,
		status: EntryStatus{RecordBytes: recordBytes, AppendedAt: time.Now()},
	}
	l.pending, l.pendingBytes, l.sizeBytes = append(l.pending, entry), l.pendingBytes+recordBytes, l.sizeBytes+int64(recordBytes)
	if l.isNearlyFullLocked() {
		l.changed.Notify()
	}
	return entry
}

func (l *Log) getEntryCountLocked() cluster.Sequence {
	return l.committedCount + cluster.Sequence(len(l.pending))
}

func (l *Log) isFullLocked() bool {
	return l.sizeBytes >= l.maxBytes || l.getEntryCountLocked() >= cluster.MaxNeedleCount
}

func (l *Log) isNearlyFullLocked() bool {
	return l.maxBytes-l.sizeBytes <= min(l.maxBytes/4, 1<<30) || l.getEntryCountLocked() >= cluster.MaxNeedleCount/32*31 || l.findSealRequestersLocked() != ReplicaSet{}
}

func (l *Log) findSealRequestersLocked() ReplicaSet {
	return l.findReplicasLocked(func(p progress) bool { return p.requestsSeal })
}

// MarkFull refuses further appends. The pending entries still commit.
func (l *Log) MarkFull() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maxBytes = 0
	l.changed.Notify()
}

func (l *Log) hasRoomLocked() bool {
	return l.failure == nil && !l.isFullLocked() && l.pendingBytes < maxPendingBytes && l.lagBytes < maxLagBytes
}

// listPendingLocked returns the pending entries whose sequence numbers are below end.
func (l *Log) listPendingLocked(end cluster.Sequence) []*Entry {
	return l.pending[:min(max(int(end)-int(l.committedCount), 0), len(l.pending))]
}

// RecordDelivery notes that a relay has the first entryCount records. That makes none of them durable.
func (l *Log) RecordDelivery(entryCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range slices.Backward(l.listPendingLocked(cluster.Sequence(entryCount))) {
		if !entry.status.DeliveredAt.IsZero() {
			return
		}
		entry.status.DeliveredAt = time.Now()
		entry.changed.Notify()
	}
}

// RecordProgress takes a store's own report of its replica, and commits the entries that two in each site have made durable.
func (l *Log) RecordProgress(site cluster.Site, position int, durableCount cluster.Sequence, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return
	}
	if entryCount := l.getEntryCountLocked(); !isFailure(err) && durableCount > entryCount {
		// The writer's memory was rolled back. The store would skip the next records, and confirm others in their place.
		err = fmt.Errorf("replica has %d records, but the log has sent %d", durableCount, entryCount)
	}
	if isFailure(err) {
		l.failed[site][position] = true
		l.failLocked(err)
		return
	}
	replica, now := &l.progress[site][position], time.Now()
	if replica.state == stateOpening || err != nil && !replica.requestsSeal {
		l.changed.Notify()
	}
	*replica = replica.merge(newProgress(durableCount, err))
	for _, entry := range l.listPendingLocked(l.getDurableCountLocked(site)) {
		if entry.status.DurableAt[site].IsZero() {
			entry.status.DurableAt[site] = now
		}
		if entry.isWatched {
			entry.changed.Notify()
		}
	}
	l.commitEntriesLocked(min(l.getDurableCountLocked(cluster.SiteA), l.getDurableCountLocked(cluster.SiteB)), now)
	l.releaseLaggingLocked(l.getReplicatedCountLocked())
}

func (l *Log) getDurableCountLocked(site cluster.Site) cluster.Sequence {
	return getQuorumCount(l.progress[site])
}

// getReplicatedCountLocked returns the number of entries that every replica has confirmed.
func (l *Log) getReplicatedCountLocked() cluster.Sequence {
	return min(getLeastCount(l.progress[cluster.SiteA]), getLeastCount(l.progress[cluster.SiteB]))
}

func (l *Log) releaseLaggingLocked(end cluster.Sequence) {
	for ; len(l.lagging) > 0 && l.lagging[0].Key.Sequence < end; l.lagging = l.lagging[1:] {
		l.lagBytes -= l.lagging[0].status.RecordBytes
		l.lagging[0].grant.Release()
		l.lagging[0] = laggingEntry{}
	}
}

func (l *Log) addLaggingLocked(entry *Entry) {
	added := laggingEntry{Entry: entry}
	if l.LagMemory != nil {
		added.grant = l.LagMemory.ForceAcquire(entry.status.RecordBytes)
	}
	l.lagging, l.lagBytes = append(l.lagging, added), l.lagBytes+entry.status.RecordBytes
}

func (l *Log) commitEntriesLocked(end cluster.Sequence, now time.Time) {
	committed, replicatedCount := l.listPendingLocked(end), l.getReplicatedCountLocked()
	for _, entry := range committed {
		if entry.status.CommittedAt = now; entry.status.DeliveredAt.IsZero() {
			entry.status.DeliveredAt = now
		}
		l.committedCount, l.pendingBytes, l.lastCommitted = l.committedCount+1, l.pendingBytes-entry.status.RecordBytes, entry.status
		if entry.changed.Notify(); entry.Key.Sequence >= replicatedCount {
			l.addLaggingLocked(entry)
		}
	}
	if l.pending = slices.Delete(l.pending, 0, len(committed)); l.isFullLocked() {
		l.changed.Notify()
	}
}

func (l *Log) failLocked(cause error) {
	if l.failure == nil {
		l.failure = cause
		for _, entry := range l.pending {
			entry.changed.Notify()
		}
		l.changed.Notify()
	}
}

// Close aborts the pending entries, and returns the volume's exact length.
func (l *Log) Close() (needleCount cluster.Sequence) {
	defer l.replicas.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failLocked(errFinished)
	l.releaseLaggingLocked(l.committedCount)
	return l.committedCount
}

// GetStatus returns a snapshot.
func (l *Log) GetStatus() LogStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := LogStatus{
		EntryCount: l.getEntryCountLocked(), CommittedCount: l.committedCount,
		LastCommitted: l.lastCommitted, Unopened: l.findReplicasLocked(func(p progress) bool { return p.state == stateOpening }),
		SealRequesters: l.findSealRequestersLocked(), IsNearlyFull: l.isNearlyFullLocked(), IsFull: l.isFullLocked(), HasRoom: l.hasRoomLocked(), Failure: l.failure, Failed: l.failed,
	}
	if len(l.pending) > 0 {
		status.Oldest = l.pending[0].getStatusLocked()
	}
	if len(l.lagging) > 0 {
		status.OldestLagging = l.lagging[0].getStatusLocked()
	}
	return status
}

func (l *Log) findReplicasLocked(isMatch func(progress) bool) (matches ReplicaSet) {
	for site, replicas := range l.progress {
		for position, replica := range replicas {
			matches[site][position] = isMatch(replica)
		}
	}
	return matches
}

// ListUncommitted returns the pending entries, which are the aborted ones after Close.
func (l *Log) ListUncommitted() []*Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.pending)
}

// WatchProgress adds notifications about the confirmations that make the record durable in one site, and about later ones.
// The record then waits for no batch.
func (e *Entry) WatchProgress() {
	if e.log.flushRecords != nil {
		e.log.flushRecords()
	}
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	e.isWatched = true
}

// SetOffered ends WatchProgress. It returns false, and offers nothing, once the log has ended, since its seal may be under way.
func (e *Entry) SetOffered(isOffered bool) bool {
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	e.isWatched, e.status.IsOffered = false, isOffered && e.log.failure == nil
	return e.status.IsOffered
}

// GetAttempt identifies the entry's record.
func (e *Entry) GetAttempt() needle.Attempt { return e.header.GetAttempt(e.log.Volume.Salt) }

// GetStatus returns a snapshot.
func (e *Entry) GetStatus() EntryStatus {
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	return e.getStatusLocked()
}

func (e *Entry) getStatusLocked() EntryStatus {
	status := e.status
	status.Unconfirmed = e.log.findReplicasLocked(func(p progress) bool { return p.durableCount <= e.Key.Sequence })
	e.log.excuseDeferredReplica(&status.Unconfirmed)
	status.IsAborted = e.log.failure != nil && status.CommittedAt.IsZero()
	return status
}
