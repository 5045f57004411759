package table

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// maxDeletedRows bounds the rows under a DeletePrefix.
const maxDeletedRows = 16384

var (
	errStaleBase    = errors.New("the receipts of the write's base are gone")
	errExceedsRange = errors.New("the batch has a key of another range")
)

// writeRows serves protocol.WriteTable.
func (l *leader) writeRows(ctx context.Context, request protocol.TableWrite) (protocol.TableWriteResponse, error) {
	return l.writeBatch(ctx, protocol.TableBatch{Write: request})
}

// writeBatch serves protocol.WriteTableBatch.
func (l *leader) writeBatch(ctx context.Context, request protocol.TableBatch) (protocol.TableWriteResponse, error) {
	return l.executeWrite(ctx, request, nil)
}

// executeWrite takes the delegation of a write whose home is the other site. A refusal commits too: its receipt keeps a delayed repetition from taking
// effect, and its confirmation shows that the other site has the rows on which it depends.
func (l *leader) executeWrite(ctx context.Context, request protocol.TableBatch, delegation *protocol.DelegatedWrite) (response protocol.TableWriteResponse, _ error) {
	if err := cmp.Or(l.checkWrite(request.Write), l.checkBatch(request)); err != nil {
		return response, err
	}
	if !l.limits.pendingWrites.TryAcquire(1) {
		return response, errOverloaded
	}
	defer l.limits.pendingWrites.Release(1)
	if l.awaitsNodeMarks() {
		return response, errUnverified
	}
	// The first contact of the epoch would have revealed that this group lacks one of its own writes.
	if err := l.sender.AwaitContact(ctx); err != nil {
		return response, err
	}
	if err := cmp.Or(l.sender.CheckLink(), l.checkLease(), l.checkFence()); err != nil {
		return response, err
	}
	if err := l.awaitCatchUp(ctx); err != nil {
		return response, err
	}
	l.load.recordRequest(request.Write.Key, writeCost)
	if remote := request.Write.Append; remote != nil && remote.Site != l.options.Endpoint.Site {
		return l.delegateWrite(ctx, request.Write)
	}
	write, meta, err := l.commitWrite(ctx, request, delegation)
	response = l.describePosition(meta)
	response.Outcome = write.Outcome
	if response.IsBaseStale, response.ExceedsRange = errors.Is(err, errStaleBase), errors.Is(err, errExceedsRange); response.IsBaseStale || response.ExceedsRange {
		return response, nil
	} else if err != nil {
		return response, err
	}
	if err := cmp.Or(l.sender.AwaitConfirmedEnd(ctx, meta.OutboxEnd), l.checkFence()); err != nil {
		return response, err
	}
	describeConfirmation(&response, meta, len(write.Rows) > 0)
	l.writeMarks.recordAcknowledgement(response.LatestWrite)
	return response, nil
}

func (l *leader) describePosition(meta state.Meta) protocol.TableWriteResponse {
	return protocol.TableWriteResponse{Base: protocol.WriteBase{Incarnation: meta.Mark.Incarnation, Sequence: meta.OutboxEnd}, Continuity: l.getContinuity(meta), Bounds: meta.Bounds}
}

// describeConfirmation adds what holds once the peer has the outbox of meta.
func describeConfirmation(response *protocol.TableWriteResponse, meta state.Meta, hasRows bool) {
	if response.SharedVersion = meta.RowVersion; hasRows {
		response.LatestWrite = protocol.TableWriteMark{Mark: meta.Mark, Version: meta.RowVersion}
	}
}

func (l *leader) checkWrite(request protocol.TableWrite) error {
	if slices.ContainsFunc(request.Rows, func(row protocol.TableRow) bool { return len(row.Key) == 0 }) {
		return errcode.Errorf(errcode.Invalid, "a row of the write has an empty key")
	}
	if request.Append != nil && (request.IsExclusive || request.Cancellation != nil) {
		return errcode.Errorf(errcode.Invalid, "a write with an Append is exclusive or a cancellation")
	}
	if home := request.Hash.GetHomeSite(); home != l.options.Endpoint.Site {
		return errcode.Errorf(errcode.NotHeld, "the write's home is site %s", home)
	}
	if l.bounds.ContainsKey(request.Key) && slices.ContainsFunc(request.Rows, func(row protocol.TableRow) bool { return !l.bounds.OwnsRow(row) }) {
		return errcode.Errorf(errcode.Invalid, "a row of the write is not in the range of its Key")
	}
	return nil
}

// commitWrite returns the write, or only the outcome of its earlier execution, and a Meta that includes it.
func (l *leader) commitWrite(ctx context.Context, batch protocol.TableBatch, delegation *protocol.DelegatedWrite) (_ state.Write, meta state.Meta, err error) {
	request := batch.Write
	canExecute := request.Append == nil || l.canExecuteOffer(ctx, *request.Append, delegation)
	if delegation == nil { // otherwise the exclusive writes of both groups could wait for each other
		release, err := l.reservations.lockWrite(ctx, batch)
		if err != nil {
			return state.Write{}, meta, err
		}
		defer release()
	}
	unlock, err := l.locks.lockWrite(ctx, batch)
	if err != nil {
		return state.Write{}, meta, err
	}
	defer unlock()
	requiredVersion := l.loadRequirement(request)
	write, hasReceipt := state.Write{ID: request.ID}, false
	err = l.viewWithPermit(ctx, func(view state.View) (err error) {
		switch meta, err = l.machine.ReadMeta(view); {
		case err != nil:
			return err
		case meta.Mark.Epoch != l.epoch: // a successor may have split the range
			return errcode.ErrNotLeader
		case !meta.IsMerged():
			return errNotMerged
		case request.ID.Base.Incarnation != meta.Mark.Incarnation || request.ID.Base.Sequence < meta.MinReceiptSequence:
			return errStaleBase
		}
		if err := cmp.Or(checkRowVersion(meta, requiredVersion), l.checkCatchUp(meta)); err != nil {
			return err
		}
		if write.Outcome, hasReceipt, err = view.GetReceipt(request.ID); err != nil || hasReceipt {
			return err
		}
		switch {
		case !canExecute:
			write.Outcome.FailedCondition = protocol.AppendIsUnconfirmed
		case delegation != nil:
			write, err = l.planDelegatedWrite(view, *delegation)
		default:
			write, err = l.planBatch(view, batch)
		}
		return err
	})
	if err != nil || hasReceipt {
		return write, meta, err
	} else if request.IsAwaited {
		l.awaited.addWrite(write)
	}
	if meta, err = l.commitLinkedWrite(ctx, write); err != nil {
		l.awaited.removeWrite(write.ID)
	}
	return write, meta, err
}

// loadRequirement precedes the view that it applies to, because a later push can require a version that the view lacks.
func (l *leader) loadRequirement(request protocol.TableWrite) uint64 {
	return max(selectRequirement(l.bounds, request.WitnessedKey, request.RequiredVersion), l.requiredVersion.Load())
}

func (l *leader) viewWithPermit(ctx context.Context, read func(state.View) error) error {
	if err := l.limits.activeLookups.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.limits.activeLookups.Release(1)
	return l.viewState(read)
}

// planWrite turns a transaction into a command that reads nothing.
func (l *leader) planWrite(view state.View, request protocol.TableWrite) (write state.Write, err error) {
	if write.ID = request.ID; request.Cancellation != nil {
		return l.planCancellation(view, request)
	}
	if write.Outcome.FailedCondition, err = findFailedCondition(view, request.Conditions); err != nil {
		return write, err
	} else if index := write.Outcome.FailedCondition; index != 0 {
		write.Rows = l.planRefusedCopy(request, request.Conditions[index-1])
		return write, nil
	}
	var replacedIDs, partIDs []string
	isBound, hasLargerRow := map[string]bool{}, false
	replaceRow := func(previous, next protocol.TableRow) {
		if previous.Version != 0 || !next.IsDeleted {
			next.HashRange, next.OwnerKey = request.Hash.GetRange(), l.selectOwnerKey(request, next)
			write.Rows, replacedIDs = append(write.Rows, next), append(replacedIDs, previous.ObjectIDs...)
			write.AddedRowCount += countAddedRows(previous, next)
		}
	}
	var parts []protocol.TableRow
	if len(request.DeletePrefix) > 0 {
		var hasMore bool
		parts, hasMore, err = view.ScanRows(protocol.TableScan{Prefix: request.DeletePrefix, Limit: maxDeletedRows}, math.MaxInt)
		if err != nil {
			return write, err
		} else if hasMore {
			return write, errcode.Errorf(errcode.Invalid, "DeletePrefix covers more than %d rows", maxDeletedRows)
		}
		for _, previous := range parts {
			replaceRow(previous, protocol.TableRow{Key: previous.Key, IsDeleted: true})
			partIDs = append(partIDs, previous.ObjectIDs...)
		}
	}
	var replacedKeys [][]byte
	for _, row := range request.Rows {
		previous, err := view.GetRow(row.Key)
		if err != nil {
			return write, err
		} else if previous.Version != 0 {
			replacedKeys = append(replacedKeys, row.Key)
		}
		sources, isUpdate := parts, len(row.ObjectIDs) > 0 && slices.Equal(row.ObjectIDs, previous.ObjectIDs)
		if isUpdate {
			sources = []protocol.TableRow{previous}
		}
		if err := l.inheritLossExposure(view, &row, sources...); err != nil {
			return write, err
		}
		if isUpdate { // it queues and links nothing
			previous.ObjectIDs, hasLargerRow = nil, hasLargerRow || len(row.Value) > len(previous.Value)
			replaceRow(previous, row)
			continue
		}
		if len(parts) == 0 { // the IDs of a completion are bound already
			if isCancelled, err := hasCancelledID(view, row.ObjectIDs); err != nil || isCancelled {
				return state.Write{ID: request.ID, Outcome: protocol.WriteOutcome{FailedCondition: protocol.BindingIsCancelled}}, err
			}
		}
		replaceRow(previous, row)
		repeatLinks := listRepeatLinks(row.ObjectIDs, previous.ObjectIDs)
		if len(repeatLinks) > 0 && row.Key[0] != protocol.ObjectRowPrefix { // an abort finds only the last attempt of a part
			repeatLinks = append(repeatLinks, listUnusedPartLinks(previous.ObjectIDs, nil)...)
		}
		write.Outcome.RepeatLinks = append(write.Outcome.RepeatLinks, repeatLinks...)
		write.Outcome.RepeatLinks = append(write.Outcome.RepeatLinks, listConcatenationLinks(row.ObjectIDs)...)
		for _, id := range row.ObjectIDs {
			isBound[id] = true
		}
	}
	l.markTrimmableRows(request, write.Rows)
	unusedParts := listUnusedPartLinks(partIDs, isBound)
	write.Outcome.RepeatLinks = append(write.Outcome.RepeatLinks, unusedParts...)
	if err := linkUploadGroup(view, request, unusedParts, &write); err != nil {
		return write, err
	}
	// An overwrite adds to the garbage queue. An exclusive write is part of the deletion of a bucket.
	isGrowing := write.AddedRowCount > 0 || write.AddedRowCount == 0 && (len(isBound) > 0 || hasLargerRow)
	timerRows, err := l.planTimers(view, request, replacedKeys)
	if err != nil || isGrowing && !request.IsExclusive && !l.hasSpaceFor(write.Rows) || l.lacksSpaceForTimers(request, timerRows) {
		return state.Write{ID: request.ID, Outcome: protocol.WriteOutcome{IsTableFull: true}}, err
	}
	l.markTrimmableRows(request, timerRows)
	write.Rows = append(write.Rows, timerRows...)
	if replacedIDs = slices.DeleteFunc(replacedIDs, func(id string) bool { return isBound[id] }); len(replacedIDs) > 0 || request.GarbageTag != "" {
		replaceRow(protocol.TableRow{}, l.newGarbageRow(request, replacedIDs))
	}
	history, err := l.planKeyHistory(view, request, replacedIDs)
	for _, row := range history {
		replaceRow(protocol.TableRow{}, row)
	}
	return write, err
}

// hasSpaceFor lets the deletes of a source's uncopied keys use the reserve.
func (l *leader) hasSpaceFor(rows []protocol.TableRow) bool {
	if slices.ContainsFunc(rows, func(row protocol.TableRow) bool { return !row.IsDeleted && row.Key[0] != protocol.MarkerRowPrefix }) {
		return !l.isFull() && !l.isPeerFull.Load()
	}
	return !l.isReserveFull() && !l.isPeerReserveFull.Load()
}

// selectOwnerKey returns protocol.TableRow.OwnerKey. The rows of an exclusive write are fences, which every range needs.
func (l *leader) selectOwnerKey(request protocol.TableWrite, row protocol.TableRow) []byte {
	if kind := row.Key[0]; request.IsExclusive || l.GetClusterVersion() < cluster.Version6 ||
		kind == protocol.ObjectRowPrefix || kind == protocol.BucketRowPrefix || protocol.IsWrittenOnce(row.Key) {
		return nil
	}
	return request.Key
}

// countAddedRows returns -1, 0 or 1.
func countAddedRows(previous, next protocol.TableRow) (count int64) {
	if protocol.IsHistoryKey(next.Key) {
		return 0
	}
	if previous.Version != 0 {
		count--
	}
	if !next.IsDeleted {
		count++
	}
	return count
}

// findFailedCondition returns a protocol.WriteOutcome.FailedCondition.
func findFailedCondition(view state.View, conditions []protocol.TableCondition) (int, error) {
	for index, condition := range conditions {
		row, err := view.GetRow(condition.Key)
		if err != nil {
			return 0, err
		}
		isTrue := row.Version != 0
		switch condition.Kind {
		case protocol.RowExists:
		case protocol.RowIsAbsent:
			isTrue = !isTrue
		case protocol.TagEquals:
			isTrue = isTrue && row.Tag == condition.Tag
		case protocol.TagIsBelow:
			isTrue = row.Tag < condition.Tag
		case protocol.HasObjectID:
			isTrue = slices.Contains(row.ObjectIDs, condition.Tag)
		default:
			return 0, errcode.Errorf(errcode.Invalid, "condition %d has the unknown kind %d", index, condition.Kind)
		}
		if !isTrue || condition.Version != 0 && condition.Version != row.Version {
			return index + 1, nil
		}
	}
	return 0, nil
}
