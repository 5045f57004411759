package table

import (
	"encoding/binary"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// maxBatchItems is the sum of rows and object IDs from which a command takes no further transaction of a batch.
const maxBatchItems = 8192

func (l *leader) checkBatch(request protocol.TableBatch) error {
	if len(request.Transactions) == 0 {
		return nil
	}
	if version := l.GetClusterVersion(); version < cluster.Version6 {
		return errcode.Errorf(errcode.Unavailable, "a batch needs cluster version %d, and this member has applied %d", cluster.Version6, version)
	}
	if len(request.Transactions) > protocol.MaxTableBatch || len(request.Write.Rows) > 0 {
		return errcode.Errorf(errcode.Invalid, "the batch has %d transactions beside %d Rows, expected at most %d and none", len(request.Transactions), len(request.Write.Rows), protocol.MaxTableBatch)
	}
	isWritten := map[string]bool{}
	for index, transaction := range request.Transactions {
		if transaction.IsExclusive || transaction.Cancellation != nil || transaction.Append != nil || request.Write.Append != nil {
			return errcode.Errorf(errcode.Invalid, "transaction %d of the batch is exclusive, offered or a cancellation", index)
		}
		if err := l.checkWrite(transaction); err != nil {
			return err
		}
		for _, row := range transaction.Rows {
			if isWritten[string(row.Key)] {
				return errcode.Errorf(errcode.Invalid, "transaction %d of the batch repeats the key of a row", index)
			}
			isWritten[string(row.Key)] = true
		}
	}
	return nil
}

func listLockedHashes(request protocol.TableBatch) []uint64 {
	hashes := []uint64{uint64(request.Write.Hash)}
	if request.Write.Append != nil { // a delegated write has the other hash than the imports of its key
		hashes = append(hashes, uint64(request.Write.Hash.GetDelegatedHash()))
	}
	for _, transaction := range request.Transactions {
		hashes = append(hashes, uint64(transaction.Hash))
	}
	return hashes
}

// planBatch joins the commands of request.Transactions into one, with one receipt.
func (l *leader) planBatch(view state.View, request protocol.TableBatch) (state.Write, error) {
	if slices.ContainsFunc(request.Transactions, func(transaction protocol.TableWrite) bool { return !l.bounds.ContainsKey(transaction.Key) }) {
		return state.Write{}, errExceedsRange
	}
	joined, err := l.planWrite(view, request.Write)
	if err != nil || !joined.Outcome.HasEffect() {
		return joined, err
	}
	for index, itemCount := 0, 0; index < len(request.Transactions) && itemCount < maxBatchItems; index++ {
		transaction := request.Transactions[index]
		transaction.ID, transaction.Change = request.Write.ID, request.Write.Change
		binary.BigEndian.PutUint16(transaction.ID.Nonce[:], uint16(index)) // each row of the garbage queue needs its own key
		write, err := l.planWrite(view, transaction)
		if err != nil || write.Outcome.IsTableFull || write.Outcome.FailedCondition == protocol.BindingIsCancelled {
			return state.Write{ID: request.Write.ID, Outcome: write.Outcome}, err
		}
		joined.Rows, joined.AddedRowCount = append(joined.Rows, write.Rows...), joined.AddedRowCount+write.AddedRowCount
		joined.Outcome.RepeatLinks = append(joined.Outcome.RepeatLinks, write.Outcome.RepeatLinks...)
		joined.Outcome.BatchResults = append(joined.Outcome.BatchResults, write.Outcome.FailedCondition)
		for _, row := range write.Rows {
			itemCount += 1 + len(row.ObjectIDs)
		}
	}
	return joined, nil
}
