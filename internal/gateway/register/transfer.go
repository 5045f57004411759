package register

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// transferBatchCount entries of the largest size take about 1 MiB.
	transferBatchCount     = 400
	maxConcurrentTransfers = 16
)

// SendTransfer sends protocol.TransferRegisters.
type SendTransfer func(context.Context, cluster.Endpoint, protocol.RegisterTransfer) error

// transferTarget is a holder in the current epoch, with the entries that it gets.
type transferTarget struct {
	entries []*entry
	err     error
}

// ServeTransfer serves protocol.TransferRegisters. Its values exist already, so they may exceed the table's capacity.
func (t *Table) ServeTransfer(ctx context.Context, transfer protocol.RegisterTransfer) (protocol.Empty, error) {
	batch, err := t.mergeEntries(transfer)
	if err == nil {
		err = t.log.awaitSync(ctx, batch)
	}
	return protocol.Empty{}, err
}

func (t *Table) mergeEntries(transfer protocol.RegisterTransfer) (*logBatch, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.enterEpochLocked(transfer.Epoch, transfer.LogID); err != nil {
		return nil, err
	}
	for _, received := range transfer.Entries {
		if current := t.getEntryLocked(received.Key); compareAccepted(received.State, current.state) > 0 {
			if t.usedBytes >= 2*t.capacity {
				return nil, errTableFull
			}
			received.State.Promised, received.State.IsTransferred = max(received.State.Accepted, current.state.Promised), true
			current.state = received.State
			t.saveEntryLocked(current, received.State.Lifetime)
		}
	}
	return t.log.addRecords(nil), nil
}

// TransferValues sends each value whose holders have changed to its current ones. It returns the current epoch once
// a majority of them has each value, and the table has durably stopped voting in earlier epochs. It needs a layout.
func (t *Table) TransferValues(ctx context.Context, send SendTransfer) (epoch uint64, _ error) {
	p := t.placement.Load()
	if _, err := t.ServeTransfer(ctx, protocol.RegisterTransfer{Epoch: p.GetEpoch()}); err != nil {
		return 0, err
	}
	targets, quorums := t.planTransfers(p)
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentTransfers)
	for holder, target := range targets {
		calls.Go(func() error {
			target.err = t.sendEntries(ctx, send, p.GetEpoch(), holder, target.entries)
			return target.err
		})
	}
	err := calls.Wait()
	for _, quorum := range quorums {
		if len(slices.DeleteFunc(quorum.Holders, func(holder protocol.RegisterHolder) bool { return targets[holder].err != nil })) < quorum.Size {
			return 0, errors.Join(ErrNoQuorum, err)
		}
	}
	return p.GetEpoch(), nil
}

// planTransfers returns the entries for each holder, and the quorum that each entry must reach.
func (t *Table) planTransfers(p *placement) (targets map[protocol.RegisterHolder]*transferTarget, quorums []protocol.RegisterQuorum) {
	last := len(p.Epochs) - 1
	if last == 0 {
		return nil, nil
	}
	t.mutex.Lock()
	entries := t.listEntriesLocked()
	t.mutex.Unlock()
	targets = map[protocol.RegisterHolder]*transferTarget{}
	for _, held := range entries {
		if p.hasStableHolders(held.key) {
			continue
		}
		sets, hasMoved := p.listHolderSets(held.key), false
		for index, members := range sets[:last] {
			hasMoved = hasMoved || !slices.Equal(members, sets[last]) && slices.ContainsFunc(members, func(member *metadata.RegisterMember) bool {
				return (member.LogID == t.logID.Load() || member.LogID == 0) && member.TransferredEpoch <= p.Epochs[index]
			})
		}
		if !hasMoved || len(held.state.Value) == 0 {
			continue
		}
		quorum := newQuorum(sets[last])
		quorums = append(quorums, quorum)
		for _, holder := range quorum.Holders {
			if targets[holder] == nil {
				targets[holder] = &transferTarget{}
			}
			targets[holder].entries = append(targets[holder].entries, held)
		}
	}
	return targets, quorums
}

func (t *Table) sendEntries(ctx context.Context, send SendTransfer, epoch uint64, holder protocol.RegisterHolder, entries []*entry) error {
	for batch := range slices.Chunk(entries, transferBatchCount) {
		transfer := protocol.RegisterTransfer{Epoch: epoch, LogID: holder.LogID}
		for _, held := range batch {
			transfer.Entries = append(transfer.Entries, protocol.RegisterEntry{Key: held.key, State: t.exportState(held)})
		}
		callCtx, cancel := context.WithTimeout(ctx, CallTimeout)
		err := send(callCtx, holder.Endpoint, transfer)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}
