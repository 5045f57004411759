package table

import (
	"cmp"
	"context"
	"errors"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// If both groups lose a write, no merge brings it back. The highest row version reveals that: it never decreases while
// either group is current. A group serves nothing while it is below the required version, which is
//   - a version that both groups have reached, as the nodes remember it (names.Witness), or
//   - one above all rows, after a merge in which neither group was current, as in a restore, or once a node has presented
//     a write that the group does not cover (write_marks.go).
//
// Only a newer row ends that state. It comes from a current peer, or from acceptLoss.

// acceptanceKey is that of the tombstone that acceptLoss writes. No client's key starts with its first byte.
var acceptanceKey = []byte("\xffaccepted-loss")

// checkRowVersion fails if meta is below its own required version, or below requiredVersion.
func checkRowVersion(meta state.Meta, requiredVersion uint64) error {
	if meta.RowVersion < max(meta.RequiredVersion, requiredVersion) {
		return protocol.ErrNamesLost
	}
	return nil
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
func (l *leader) acceptLoss(ctx context.Context, _ protocol.Empty) (none protocol.Empty, _ error) {
	if err := cmp.Or(l.confirmLeadership(ctx), l.commitRequirement()); err != nil {
		return none, err
	}
	meta := l.machine.GetMeta()
	if err := l.checkHistory(meta); !errors.Is(err, protocol.ErrNamesLost) {
		return none, err
	}
	l.options.Logger.Warn("an operator has accepted the loss of names", "row_version", meta.RowVersion, "required_version", meta.RequiredVersion)
	tombstone := protocol.TableRow{Key: acceptanceKey, HashRange: meta.Ranges.Start, IsDeleted: true}
	_, err := l.commitCommand(state.Command{Write: &state.Write{Rows: []protocol.TableRow{tombstone}}})
	return none, err
}
