package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	attemptReportInterval = time.Second
	// attemptRetention is the time between an attempt's settlement and its last report. The stores that hold it sync its tombstone
	// meanwhile, so a restore keeps that.
	attemptRetention = 2 * maxSyncDelay
	// maxCheckedHeaders is how many a hard disk reads within the timeout of protocol.CheckAttempts. A retry checks the others.
	maxCheckedHeaders = 64
)

func (s *Shard) listLosingAttempts() (attempts []protocol.LosingAttempt) {
	for _, attempt := range s.ListEarlierAttempts() {
		attempts = append(attempts, s.newLosingAttempt(attempt))
	}
	return attempts
}

func (s *Shard) newLosingAttempt(attempt needle.Attempt) protocol.LosingAttempt {
	return protocol.LosingAttempt{Attempt: attempt, SuccessorVolume: s.GetInfo().Volume}
}

func (s *Shard) queueAttemptReport() {
	if len(s.ListEarlierAttempts()) > 0 {
		s.Disk.attemptsAdded.Notify()
	}
}

// runAttemptReports reports the attempts that the disk's needles supersede, until ctx ends.
func (d *Disk) runAttemptReports(ctx context.Context) {
	var resolvedAt map[protocol.LosingAttempt]time.Time
	for d.attemptsAdded.WaitIndefinitely(ctx); ctx.Err() == nil; d.attemptsAdded.WaitIndefinitely(ctx) {
		resolvedAt = d.reportDueAttempts(ctx, resolvedAt, time.Now())
		wakeup.Sleep(ctx, attemptReportInterval)
	}
}

// reportDueAttempts takes and returns the time at which the directory first resolved each listed attempt.
func (d *Disk) reportDueAttempts(ctx context.Context, previous map[protocol.LosingAttempt]time.Time, now time.Time) map[protocol.LosingAttempt]time.Time {
	shards := slices.DeleteFunc(d.ListShards(), func(shard *Shard) bool { return len(shard.ListEarlierAttempts()) == 0 })
	slices.SortFunc(shards, func(left, right *Shard) int { return cmp.Compare(right.GetInfo().Volume, left.GetInfo().Volume) })
	var due []protocol.LosingAttempt
	resolvedAt, isSettled := map[protocol.LosingAttempt]time.Time{}, map[protocol.LosingAttempt]bool{}
	for _, shard := range shards {
		for _, attempt := range shard.listLosingAttempts() {
			if resolvedAt[attempt] = previous[attempt]; now.Sub(previous[attempt]) >= attemptRetention {
				due = append(due, attempt)
			}
		}
	}
	resolved, err := d.store.reportAttempts(ctx, due)
	if err != nil {
		d.logger.Debug("cannot report earlier attempts", "error", err)
	}
	for _, attempt := range resolved {
		isSettled[attempt], resolvedAt[attempt] = !previous[attempt].IsZero(), now
	}
	for _, shard := range shards {
		isForgotten := func(attempt needle.Attempt) bool { return isSettled[shard.newLosingAttempt(attempt)] }
		d.recordWriteError(shard.ForgetAttempts(ctx, isForgotten, d.NewPacer(metadata.PriorityRepair, nil)))
	}
	if len(resolvedAt) > 0 {
		d.attemptsAdded.Notify()
	}
	return resolvedAt
}

// reportAttempts returns the attempts that the directory has resolved, and an error unless those are all.
func (s *Store) reportAttempts(ctx context.Context, attempts []protocol.LosingAttempt) (resolved []protocol.LosingAttempt, _ error) {
	for batch := range slices.Chunk(attempts, protocol.MaxAttemptBatch) {
		callCtx, cancel := context.WithTimeout(ctx, reportTimeout)
		outcomes, err := rpc.CallDirectory(callCtx, s.directory, protocol.DiscardAttempts, batch)
		if cancel(); err != nil {
			return resolved, fmt.Errorf("report earlier attempts: %w", err)
		}
		for index, outcome := range outcomes[:min(len(outcomes), len(batch))] {
			if outcome >= protocol.AttemptKept {
				resolved = append(resolved, batch[index])
			}
		}
	}
	if len(resolved) < len(attempts) {
		return resolved, errcode.Errorf(errcode.Unavailable, "the directory has yet to settle %d earlier attempts", len(attempts)-len(resolved))
	}
	return resolved, nil
}

// checkAttempts serves protocol.CheckAttempts.
func (s *Store) checkAttempts(ctx context.Context, request protocol.CheckAttemptsRequest) ([]protocol.AttemptOutcome, error) {
	disk, name, err := s.locateShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	shard := disk.findShard(name)
	if shard == nil {
		return nil, errcode.ErrNotHeld
	}
	outcomes := make([]protocol.AttemptOutcome, len(request.Attempts))
	headerCount := 0
	for index, attempt := range request.Attempts {
		if s.IsDeleted(attempt.Key) {
			outcomes[index] = protocol.AttemptSettled
		} else if headerCount++; headerCount <= maxCheckedHeaders {
			outcomes[index] = shard.checkAttempt(ctx, attempt, request.MayLag)
		}
	}
	return outcomes, nil
}

func (s *Shard) checkAttempt(ctx context.Context, attempt needle.Attempt, mayLag bool) protocol.AttemptOutcome {
	info, state := s.GetInfo(), s.GetState()
	if info.Form == cluster.Replica && attempt.Key.Sequence >= state.End && !state.IsIncomplete {
		if mayLag && info.WriteReplica {
			return protocol.AttemptAbsent
		}
		return protocol.AttemptDiscarded // an acknowledged needle is in every other replica
	}
	encoded, _ := s.readFromDisk(ctx, protocol.ReadRequest{Needle: attempt.Key, Length: needle.HeaderSize}) // an unread header fails to parse
	defer encoded.Release()
	switch header, err := needle.ParseHeader(encoded.Bytes, info.Salt); {
	case err != nil || header.Key != attempt.Key:
		return protocol.AttemptUnverified
	case header.GetAttempt(info.Salt) != attempt:
		return protocol.AttemptKept
	}
	return protocol.AttemptDiscarded
}
