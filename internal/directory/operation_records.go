package directory

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// An operation ends with its leader's term. The running and failed ones are committed, so that later leaders list them as failed.

const (
	operationCommitInterval  = 5 * time.Second
	operationRecordRetention = 24 * time.Hour
	maxOperationRecords      = 128
)

// StartOperation serves protocol.StartOperation.
func (l *leader) StartOperation(ctx context.Context, request protocol.StartOperationRequest) (protocol.Operation, error) {
	progress, err := l.Scheduler.StartOperation(ctx, request)
	if err == nil {
		err = l.commitOperationRecords(ctx)
	}
	return progress, err
}

// GetOperation serves protocol.GetOperation. An operation that it reports as finished is never listed as interrupted.
func (l *leader) GetOperation(ctx context.Context, id protocol.OperationID) (protocol.Operation, error) {
	progress, err := l.Scheduler.GetOperation(ctx, id)
	if err == nil && progress.Finished {
		err = l.commitOperationRecords(ctx)
	}
	return progress, err
}

func (l *leader) recordOperations() {
	for wakeup.Sleep(l.term, operationCommitInterval); l.term.Err() == nil; wakeup.Sleep(l.term, operationCommitInterval) {
		_ = l.commitOperationRecords(l.term) // the next iteration repeats it
	}
}

func (l *leader) commitOperationRecords(ctx context.Context) error {
	select {
	case l.operationSemaphore <- struct{}{}:
		defer func() { <-l.operationSemaphore }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	stored, err := l.listOperationRecords()
	if err != nil {
		return err
	}
	operations, now := l.ListOperations(), l.options.Clock.GetWallTime()
	var records []state.OperationRecord
	for _, operation := range operations {
		if !operation.Finished || operation.FailedCount > 0 {
			records = append(records, newOperationRecord(operation, stored, now))
		}
	}
	records = append(records, selectInheritedRecords(stored, operations, now)...)
	slices.SortFunc(records, func(left, right state.OperationRecord) int {
		return cmp.Or(cmp.Compare(right.StartedUnix, left.StartedUnix), cmp.Compare(left.ID, right.ID))
	})
	if records = records[:min(len(records), maxOperationRecords)]; !slices.Equal(records, stored) {
		_, err = l.state.Propose(ctx, state.SetOperations{Records: records})
	}
	return err
}

// newOperationRecord returns the stored record if operation has not changed since.
func newOperationRecord(operation protocol.Operation, stored []state.OperationRecord, now time.Time) state.OperationRecord {
	record := state.OperationRecord{
		ID: uint64(operation.ID), Kind: string(operation.Kind), Subject: operation.Subject, DoneCount: operation.DoneCount, TotalCount: operation.TotalCount,
	}
	if operation.Finished && len(operation.Problems) > 0 {
		record.Problem = strings.ToValidUTF8(operation.Problems[0], "?") // CBOR text must be UTF-8
	}
	for _, previous := range stored {
		if record.StartedUnix, record.UpdatedUnix = previous.StartedUnix, previous.UpdatedUnix; record == previous {
			return record
		}
	}
	record.StartedUnix, record.UpdatedUnix = now.Add(-operation.Age).Unix(), now.Unix()
	return record
}

// selectInheritedRecords omits the expired records, and those that one of this leader's operations repeats.
func selectInheritedRecords(stored []state.OperationRecord, operations []protocol.Operation, now time.Time) []state.OperationRecord {
	return slices.DeleteFunc(slices.Clone(stored), func(record state.OperationRecord) bool {
		return now.Sub(time.Unix(record.UpdatedUnix, 0)) > operationRecordRetention || slices.ContainsFunc(operations, func(operation protocol.Operation) bool {
			return string(operation.Kind) == record.Kind && operation.Subject == record.Subject
		})
	})
}

func (l *leader) listOperationRecords() (records []state.OperationRecord, err error) {
	err = l.state.View(func(view state.View) error {
		records, err = view.ListOperationRecords()
		return err
	})
	return records, err
}

// fillInheritedOperations adds the operations that failed or were interrupted under earlier leaders.
func (l *leader) fillInheritedOperations(status *protocol.SiteStatus) error {
	stored, err := l.listOperationRecords()
	now := l.options.Clock.GetWallTime()
	for _, record := range selectInheritedRecords(stored, l.ListOperations(), now) {
		status.Operations = append(status.Operations, protocol.Operation{
			ID: protocol.OperationID(record.ID), Kind: protocol.OperationKind(record.Kind), Subject: record.Subject, Age: now.Sub(time.Unix(record.StartedUnix, 0)),
			DoneCount: record.DoneCount, TotalCount: record.TotalCount, Finished: true, FailedCount: max(record.TotalCount-record.DoneCount, 1),
			Problems: []string{cmp.Or(record.Problem, "interrupted by a change of the directory's leader; run the command again")},
		})
	}
	return err
}
