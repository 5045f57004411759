package register

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func (s *site) restartNode(name string) {
	s.cutPower(name)
	s.nodes[name].StartRevision = s.layout.Load().Revision
	s.settleLayout()
}

func (s *site) hasHolder(registerIndex int, name string) bool {
	return slices.ContainsFunc(s.openRegister(registerIndex).Holders.Quorums[0].Holders, func(holder protocol.RegisterHolder) bool { return holder.Endpoint.Address == name })
}

// startHistory returns a site of seven nodes, and HasCompleteHistory since now.
func startHistory(t *testing.T) (_ *site, checkHistory func(registerIndex int) (bool, error)) {
	s := newSite(t, 0)
	s.addNodes(4)
	s.settleLayout()
	initial, start := newPlacement(s.layout.Load()), time.Now()
	time.Sleep(time.Second)
	return s, func(registerIndex int) (bool, error) {
		r := s.openRegister(registerIndex)
		return r.HasCompleteHistory(t.Context(), initial.locateHolders(r.Key), start)
	}
}

func TestRestartEndsOnlyTheHistoryOfItsOwnRegisters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, checkHistory := startHistory(t)
		s.restartNode("0")
		s.restartNode("0")
		for index := range 50 {
			isComplete, err := checkHistory(index)
			require.NoError(t, err)
			require.Equal(t, !s.hasHolder(index, "0"), isComplete, "register %d", index)
		}
	})
}

func TestHistoryIsIncompleteAfterATemporaryChangeOfHolders(t *testing.T) {
	for _, isJoin := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, checkHistory := startHistory(t)
			name := "0"
			if isJoin {
				s.addNodes(1)
				s.settleLayout()
				name = "7"
			}
			var movedIndexes []int
			for index := range 50 {
				if s.hasHolder(index, name) {
					movedIndexes = append(movedIndexes, index)
				}
			}
			for _, s.nodes[name].IsDraining = range []bool{true, isJoin} {
				s.settleLayout()
			}
			require.Len(t, s.layout.Load().Epochs, 1)
			require.NotEmpty(t, movedIndexes)
			for _, index := range movedIndexes {
				isComplete, err := checkHistory(index)
				require.NoError(t, err)
				require.False(t, isComplete, "register %d, join %t", index, isJoin)
			}
		})
	}
}

func TestHistoryWaitsUntilTheHoldersHaveTheLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, checkHistory := startHistory(t)
		s.nodes["0"].IsDraining = true
		s.planLayout()
		_, err := checkHistory(0)
		require.ErrorIs(t, err, errLayoutBehind)
	})
}
