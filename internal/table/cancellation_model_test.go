package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// modelGroup is the home group's state for one object.
type modelGroup struct {
	isBound, isCancelled, isQueued bool
	continuityID                   int
}

// cancellationModel has one object, whose gateway may pause anywhere and retries under any write ID. Both sites may return
// to any earlier or abandoned disks, which no witness notices.
type cancellationModel struct {
	group, otherDisks modelGroup
	// knownID is the gateway's cached continuity, and storedID the needle's, or zero before the append.
	knownID, storedID, lastID int
	isAcknowledged, isDeleted bool
	// hasLostCancellation is set once both sites have lost a confirmed cancellation. The model assumes that the paused
	// gateway does not outlast that too.
	hasLostCancellation bool
}

type cancellationBugs struct{ omitsTombstone, omitsContinuity, keepsIDAfterRecovery, omitsRowCheck bool }

const maxModelRecoveries = 3

func (m cancellationModel) listSuccessors(bugs cancellationBugs) (successors []cancellationModel) {
	addStep := func(isEnabled bool, apply func(*cancellationModel)) {
		if next := m; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	addStep(true, func(n *cancellationModel) { n.knownID = n.group.continuityID })
	addStep(m.storedID == 0, func(n *cancellationModel) { n.storedID = n.knownID })
	addStep(m.storedID != 0 && !m.group.isCancelled && !m.hasLostCancellation, func(n *cancellationModel) { n.group.isBound, n.isAcknowledged = true, true })
	hasProof := m.storedID == m.group.continuityID || bugs.omitsContinuity
	addStep(m.storedID != 0 && hasProof && (!m.group.isBound || bugs.omitsRowCheck), func(n *cancellationModel) {
		n.group.isCancelled, n.group.isQueued = !bugs.omitsTombstone, true
	})
	addStep(m.group.isQueued, func(n *cancellationModel) { n.isDeleted = true }) // without the guard key, which only narrows the window
	addStep(true, func(n *cancellationModel) { n.otherDisks = n.group })
	addStep(m.lastID <= maxModelRecoveries, func(n *cancellationModel) {
		n.group, n.otherDisks, n.lastID = n.otherDisks, n.group, n.lastID+1
		if n.hasLostCancellation = n.hasLostCancellation || m.group.isCancelled && !n.group.isCancelled; !bugs.keepsIDAfterRecovery {
			n.group.continuityID = n.lastID
		}
	})
	return successors
}

// exploreCancellations reports whether any reachable state has deleted an acknowledged object, or an unacknowledged one.
func exploreCancellations(bugs cancellationBugs) (hasLoss, hasDiscard bool) {
	first := modelGroup{continuityID: 1}
	pending, isSeen := []cancellationModel{{group: first, otherDisks: first, lastID: 1}}, map[cancellationModel]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if current := pending[0]; !isSeen[current] {
			isSeen[current], pending = true, append(pending, current.listSuccessors(bugs)...)
			hasLoss, hasDiscard = hasLoss || current.isDeleted && current.isAcknowledged, hasDiscard || current.isDeleted && !current.isAcknowledged
		}
	}
	return hasLoss, hasDiscard
}

func TestCancellationModelDeletesNoAcknowledgedObject(t *testing.T) {
	hasLoss, hasDiscard := exploreCancellations(cancellationBugs{})
	require.False(t, hasLoss)
	require.True(t, hasDiscard)
	for _, bugs := range []cancellationBugs{{omitsTombstone: true}, {omitsContinuity: true}, {keepsIDAfterRecovery: true}, {omitsRowCheck: true}} {
		hasLoss, _ := exploreCancellations(bugs)
		require.True(t, hasLoss, "%+v", bugs)
	}
}
