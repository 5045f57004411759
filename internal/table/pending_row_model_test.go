package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// pendingRowModel is a rejected design, in which a new key's row is committed as pending while its needle is appended, and
// confirmed or aborted later. It shows why a row must follow its needle. See journal/decisions/directory/one-round-trip.md.
type pendingRowModel struct {
	// The arrays are indexed by site. The gateway is in the first.
	hasNeedle, hasPendingRow                             [2]bool
	isAcknowledged, isCut, isGatewayDead, isAborted      bool
	hasServedBytes, hasRefusedAcknowledged, hasDirtyRead bool
}

// explorePendingRows takes what a read of a pending row does during a cut, if its site has the needle.
func explorePendingRows(servesBytes bool) (hasDirtyRead, hasRefusedAcknowledged bool) {
	pending, isSeen := []pendingRowModel{{}}, map[pendingRowModel]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		m := pending[0]
		if isSeen[m] {
			continue
		}
		isSeen[m], hasDirtyRead, hasRefusedAcknowledged = true, hasDirtyRead || m.hasDirtyRead, hasRefusedAcknowledged || m.hasRefusedAcknowledged
		addStep := func(isEnabled bool, apply func(*pendingRowModel)) {
			if next := m; isEnabled {
				apply(&next)
				pending = append(pending, next)
			}
		}
		for site := range 2 {
			isSending := !m.isGatewayDead && !m.isAborted && (site == 0 || !m.isCut)
			addStep(isSending, func(n *pendingRowModel) { n.hasNeedle[site] = true })
			addStep(isSending && m.hasNeedle[0], func(n *pendingRowModel) { n.hasPendingRow[site] = true })
			addStep(m.isCut && m.hasPendingRow[site] && m.hasNeedle[site] && !m.isAborted, func(n *pendingRowModel) {
				n.hasServedBytes, n.hasRefusedAcknowledged = servesBytes, !servesBytes && m.isAcknowledged
			})
		}
		addStep(m.hasNeedle[1] && m.hasPendingRow == [2]bool{true, true} && !m.isCut && !m.isGatewayDead, func(n *pendingRowModel) { n.isAcknowledged = true })
		addStep(true, func(n *pendingRowModel) { n.isGatewayDead = true })
		addStep(true, func(n *pendingRowModel) { n.isCut = !n.isCut })
		// The volume's exact length excludes a needle that one site lacks.
		addStep(!m.isCut && m.isGatewayDead && !m.hasNeedle[1], func(n *pendingRowModel) { n.isAborted, n.hasDirtyRead = true, m.hasServedBytes })
	}
	return hasDirtyRead, hasRefusedAcknowledged
}

func TestPendingRowModelServesAnAbortedCreateOrRefusesAnAcknowledgedOne(t *testing.T) {
	for _, servesBytes := range []bool{false, true} {
		hasDirtyRead, hasRefusedAcknowledged := explorePendingRows(servesBytes)
		require.Equal(t, servesBytes, hasDirtyRead)
		require.Equal(t, !servesBytes, hasRefusedAcknowledged)
	}
}
