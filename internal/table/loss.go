package table

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// If both groups lose a write, no merge brings it back. The highest row version reveals that: it never decreases while
// either group is current. A group serves nothing while it is below the required version, which is
//   - a version that both groups have reached, as the nodes remember it (names.Witness), or
//   - one above all rows, after a merge in which neither group was current, as in a restore, or once a node has presented
//     a write that the group does not cover (write_marks.go).
//
// Only a newer row ends that state. It comes from a current peer, or from acceptLoss.

// peerCatchUpTimeout bounds the wait of acceptLoss for the peer's outbox.
const peerCatchUpTimeout = 2 * time.Second

var acceptanceKey = []byte(protocol.LossAcceptanceKey)

// checkRowVersion fails if meta is below its own required version, or below requiredVersion.
func checkRowVersion(meta state.Meta, requiredVersion uint64) error {
	if meta.RowVersion < max(meta.RequiredVersion, requiredVersion) {
		return protocol.ErrNamesLost
	}
	return nil
}

// inheritLossExposure sets row.HasIDsFromBeforeLoss for a new version of row, whose IDs come from sources.
func (l *leader) inheritLossExposure(view state.View, row *protocol.TableRow, sources ...protocol.TableRow) error {
	if len(row.ObjectIDs) == 0 || len(sources) == 0 || l.GetClusterVersion() < cluster.Version6 {
		return nil
	}
	lossVersion, err := view.GetLossVersion()
	row.HasIDsFromBeforeLoss = slices.ContainsFunc(sources, func(source protocol.TableRow) bool { return source.IsExposedToLoss(lossVersion) })
	return err
}

// getUncommittedRequirement returns zero unless the state has neither reached nor recorded l.requiredVersion.
func (l *leader) getUncommittedRequirement() uint64 {
	if version, meta := l.requiredVersion.Load(), l.machine.GetMeta(); version > max(meta.RowVersion, meta.RequiredVersion) {
		return version
	}
	return 0
}

// commitRequirement makes every member refuse, also after the node that has revealed the loss is gone.
func (l *leader) commitRequirement() (err error) {
	if l.getUncommittedRequirement() != 0 {
		_, err = l.commitCommand(state.Command{})
	}
	return err
}

// acceptLoss serves protocol.AcceptNameLoss. Its tombstone reaches the peer and later merges as any other does.
func (l *leader) acceptLoss(ctx context.Context, _ protocol.RangeKey) (protocol.RangeBounds, error) {
	if err := cmp.Or(l.confirmLeadership(ctx), l.commitRequirement()); err != nil {
		return l.bounds, err
	}
	for deadline := time.Now().Add(peerCatchUpTimeout); !l.isCaughtUp.Load() && ctx.Err() == nil && time.Now().Before(deadline); {
		wakeup.Sleep(ctx, pair.PollInterval)
	}
	hasPeerRows := l.isCaughtUp.Load() && l.sender.CheckLink() == nil
	outboxEnd, err := l.commitAcceptance(ctx, hasPeerRows)
	if err == nil && hasPeerRows {
		_ = l.sender.AwaitConfirmedEnd(ctx, outboxEnd) // only saves the peer an acceptance of its own
	}
	return l.bounds, err
}

// commitAcceptance returns zero if the group has lost nothing. Its lock excludes imports, which could raise the kept
// version or store an older acceptance of the peer afterwards.
func (l *leader) commitAcceptance(ctx context.Context, hasPeerRows bool) (outboxEnd uint64, _ error) {
	unlock, err := l.locks.lockGroup(ctx)
	if err != nil {
		return 0, err
	}
	defer unlock()
	meta := l.machine.GetMeta()
	if err := l.checkHistory(meta); !errors.Is(err, protocol.ErrNamesLost) {
		return 0, err
	}
	acceptance, err := l.encodeAcceptance(meta, hasPeerRows)
	if err != nil {
		return 0, err
	}
	l.options.Logger.Warn("an operator has accepted the loss of names", "row_version", meta.RowVersion, "required_version", meta.RequiredVersion)
	tombstone := protocol.TableRow{Key: acceptanceKey, IsDeleted: true, Value: acceptance}
	meta, err = l.commitCommand(state.Command{Write: &state.Write{Rows: []protocol.TableRow{tombstone}}})
	return meta.OutboxEnd, err
}

// encodeAcceptance returns a protocol.LossAcceptance for the state that meta describes.
func (l *leader) encodeAcceptance(meta state.Meta, hasPeerRows bool) ([]byte, error) {
	var restored, incomplete protocol.TableRow
	err := l.viewState(func(view state.View) (err error) {
		if restored, err = view.GetRowOrTombstone([]byte(protocol.RestoredVersionKey)); err == nil {
			incomplete, err = view.GetRowOrTombstone([]byte(protocol.IncompleteRestoreKey))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	acceptance := protocol.LossAcceptance{Site: l.options.Endpoint.Site, KeptVersion: meta.RowVersion}
	switch {
	case meta.RowVersion == incomplete.Version && incomplete.Version != 0:
	case meta.RowVersion == restored.Version && restored.Version != 0:
		acceptance.Cause = protocol.LossByCompleteRestore
	case hasPeerRows:
		acceptance.Cause = protocol.LossByRollback
	}
	return cbor.Marshal(acceptance)
}
