package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// rollBackLayout continues from a copy of the directory that no node's offer has reached. The restart of the node
// restartedName begins its next epoch.
func (s *site) rollBackLayout(backup metadata.RegisterLayout, restartedName string) {
	for _, node := range s.nodes {
		node.IsDraining, node.IsRemoved = false, false
	}
	backup.Revision = s.layout.Load().Revision // revisions follow the clock
	s.layout.Store(&backup)
	s.restartNode(restartedName)
}

// replaceHolders applies exclude to the holders of register 0, and gives the resulting layout only to the other nodes.
func (s *site) replaceHolders(exclude func(*testNode)) (otherNames []string) {
	for _, name := range s.listNames() {
		if s.hasHolder(0, name) {
			exclude(s.nodes[name])
		} else {
			otherNames = append(otherNames, name)
		}
	}
	s.planLayout()
	s.transferValues(otherNames...)
	return otherNames
}

func TestHistoryIsIncompleteAfterARollbackErasesAnEpoch(t *testing.T) {
	for name, startsInErasedEpoch := range map[string]bool{"start before the epoch": false, "start in the epoch": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _ := startHistory(t)
				backup, initial, start := *s.layout.Load(), s.openRegister(0).Holders, time.Now()
				// Draining holders get the requests of the erased epoch, and removed ones get none.
				otherNames := s.replaceHolders(func(node *testNode) { node.IsDraining, node.IsRemoved = true, startsInErasedEpoch })
				if startsInErasedEpoch {
					initial = s.openRegister(0).Holders
				}
				s.requireValues(t, 1, "confirmed", "confirmed")
				s.rollBackLayout(backup, otherNames[0])

				value, err := s.openRegister(0).ReadValue(t.Context())
				require.NoError(t, err)
				require.Empty(t, value, "the current holders must have missed the change")
				isComplete, err := s.openRegister(0).HasCompleteHistory(t.Context(), initial, start)
				require.NoError(t, err)
				require.False(t, isComplete)
			})
		})
	}
}

func TestHistoryStaysIncompleteAfterARollbackErasesARejoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, checkHistory := startHistory(t)
		backup := *s.layout.Load()
		otherNames := s.replaceHolders(func(node *testNode) { node.IsDraining = true })
		for _, node := range s.nodes {
			node.IsDraining = false
		}
		s.settleLayout()
		s.rollBackLayout(backup, otherNames[0])
		isComplete, err := checkHistory(0)
		require.NoError(t, err)
		require.False(t, isComplete)
	})
}
