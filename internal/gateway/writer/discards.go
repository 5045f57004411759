package writer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/replication"
)

// maxLosingEntries bounds those of a long directory outage. Uploads then make no second attempt.
const maxLosingEntries = 100_000

// discardRetention is how long a discard is repeated before each count. A restore loses a tombstone that has reached no store.
const discardRetention = protocol.LeaseDuration

// discardingDirectory is a Directory that discards the writer's losing attempts before each call that raises a minimum length. A
// needle below that length without a tombstone has therefore not lost, whatever a rolled-back writer claims later.
type discardingDirectory struct {
	Directory
	resumption *snapshotguard.Guard
	mutex      sync.Mutex
	entries    map[cluster.NeedleKey]*replication.Entry
	// discardedAt has the time of the first discard of some entries.
	discardedAt map[cluster.NeedleKey]time.Time
}

// markLosing bars an uncommitted entry from winning. It returns false for a committed one, which a reported count may cover.
func (d *discardingDirectory) markLosing(entry *replication.Entry) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !entry.GetStatus().CommittedAt.IsZero() {
		return false
	}
	d.entries[entry.Key] = entry
	return true
}

func (d *discardingDirectory) hasRoom() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.entries) < maxLosingEntries
}

func isCommitted(status replication.EntryStatus) bool { return !status.CommittedAt.IsZero() }

func (d *discardingDirectory) listEntries(isSelected func(replication.EntryStatus) bool) []*replication.Entry {
	d.mutex.Lock()
	entries := slices.Collect(maps.Values(d.entries))
	d.mutex.Unlock()
	entries = slices.DeleteFunc(entries, func(entry *replication.Entry) bool { return !isSelected(entry.GetStatus()) })
	slices.SortFunc(entries, func(left, right *replication.Entry) int {
		return cmp.Or(cmp.Compare(left.Key.Volume, right.Key.Volume), cmp.Compare(left.Key.Sequence, right.Key.Sequence))
	})
	return entries
}

// discardEntries has the directory resolve entries, and at least all committed ones unless it fails.
func (d *discardingDirectory) discardEntries(ctx context.Context, entries []*replication.Entry) (areAllDiscarded bool, _ error) {
	discardable, err := d.dropKeptEntries(ctx, entries)
	if err != nil {
		return false, err
	}
	discardedCount := 0
	for batch := range slices.Chunk(discardable, protocol.MaxAttemptBatch) {
		request := make([]protocol.LosingAttempt, len(batch))
		for index, entry := range batch {
			request[index] = protocol.LosingAttempt{Attempt: entry.GetAttempt(), IsCommitted: isCommitted(entry.GetStatus())}
		}
		outcomes, err := d.DiscardAttempts(ctx, request)
		if err != nil {
			return false, err
		}
		d.mutex.Lock()
		for index, outcome := range outcomes[:min(len(outcomes), len(batch))] {
			d.recordOutcomeLocked(batch[index], outcome)
			if outcome == protocol.AttemptDiscarded || outcome == protocol.AttemptSettled {
				discardedCount++
			}
		}
		d.mutex.Unlock()
	}
	return discardedCount == len(entries), nil
}

// dropKeptEntries returns those of entries that this process cannot have acknowledged before a rollback of its memory.
func (d *discardingDirectory) dropKeptEntries(ctx context.Context, entries []*replication.Entry) (discardable []*replication.Entry, _ error) {
	if len(entries) == 0 {
		return nil, nil
	}
	if err := d.resumption.CheckWithLeader(ctx); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range entries {
		if d.resumption.IsKept(entry.Key) {
			d.recordOutcomeLocked(entry, protocol.AttemptKept)
		} else {
			discardable = append(discardable, entry)
		}
	}
	return discardable, nil
}

// recordOutcomeLocked drops a resolved entry, unless a count may cover it and its discard is recent.
func (d *discardingDirectory) recordOutcomeLocked(entry *replication.Entry, outcome protocol.AttemptOutcome) {
	switch {
	case outcome == protocol.AttemptUnverified || d.entries[entry.Key] == nil || d.isRetainedLocked(entry):
	case outcome == protocol.AttemptDiscarded && d.discardedAt[entry.Key].IsZero() && !entry.GetStatus().IsAborted:
		d.discardedAt[entry.Key] = time.Now()
	default:
		delete(d.entries, entry.Key)
		delete(d.discardedAt, entry.Key)
	}
}

func (d *discardingDirectory) isRetainedLocked(entry *replication.Entry) bool {
	return time.Since(d.discardedAt[entry.Key]) < discardRetention
}

func (d *discardingDirectory) listDueEntries() []*replication.Entry {
	entries := d.listEntries(func(replication.EntryStatus) bool { return true })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(entries, d.isRetainedLocked)
}

// runDiscards covers the attempts of failed uploads, which no needle names. It runs until ctx ends.
func (d *discardingDirectory) runDiscards(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, maintenanceInterval) {
		callCtx, cancel := context.WithTimeout(ctx, volumeWaitTimeout)
		_, _ = d.discardEntries(callCtx, d.listDueEntries()) // the next pass retries
		cancel()
	}
}

// ReportDurableCounts implements Directory.
func (d *discardingDirectory) ReportDurableCounts(ctx context.Context, counts []metadata.DurableCount) error {
	if _, err := d.discardEntries(ctx, d.listEntries(isCommitted)); err != nil {
		return err
	}
	return d.Directory.ReportDurableCounts(ctx, counts)
}

// CommitManifest implements Directory.
func (d *discardingDirectory) CommitManifest(ctx context.Context, count metadata.DurableCount) error {
	if _, err := d.discardEntries(ctx, d.listEntries(isCommitted)); err != nil {
		return err
	}
	return d.Directory.CommitManifest(ctx, count)
}

// discardAndSeal is SealVolume for a log with aborted entries. The writer's length excludes those only if the directory
// has verified that the stores have no other needles under their keys, and if none is offered.
func (d *discardingDirectory) discardAndSeal(ctx context.Context, request protocol.SealVolumeRequest, aborted []*replication.Entry) error {
	discardable := slices.DeleteFunc(slices.Clone(aborted), func(entry *replication.Entry) bool { return entry.GetStatus().IsOffered })
	areAllDiscarded, err := d.discardEntries(ctx, append(d.listEntries(isCommitted), discardable...))
	if err != nil {
		return err
	}
	if !areAllDiscarded || len(discardable) < len(aborted) {
		request.AppendedCount = 0
	}
	return d.SealVolume(ctx, request)
}
