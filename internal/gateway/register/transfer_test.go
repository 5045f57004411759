package register

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestValuesSurviveTheReplacementOfAllNodes(t *testing.T) {
	for _, isTransferred := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 0)
			s.requireValues(t, 40, "first", "first")
			stale := s.openRegister(40)
			s.settleLayout()
			s.addNodes(5)
			for _, name := range []string{"0", "1", "2"} {
				s.nodes[name].IsDraining = true
			}
			if s.planLayout(); isTransferred {
				s.settleLayout()
				require.Len(t, s.layout.Load().Members, 5)
			}
			s.requireValues(t, 40, "second", "first")
			s.requireValues(t, 41, "first", "first")
			s.transferValues("0")
			chosen, _ := setOnce(t.Context(), stale, "second")
			require.Equal(t, "first", chosen, "a proposer of epoch 0 is redirected")
		})
	}
}

func TestHolderWithANewLogAbstainsUntilItIsRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.nodes["2"].isSilent.Store(true)
		s.requireValues(t, 10, "first", "first")
		s.startNode("0", vfs.NewMemory())
		time.Sleep(CallTimeout)
		s.setSilent(false, "2")
		s.nodes["1"].isSilent.Store(true)
		for range 2 {
			_, err := s.openRegister(0).ReadValue(t.Context())
			require.ErrorIs(t, err, ErrNoQuorum)
			s.settleLayout()
		}
		s.setSilent(false, "1")
		for _, name := range []string{"1", "2"} {
			s.settleLayout()
			s.startNode(name, vfs.NewMemory())
		}
		s.requireValues(t, 10, "second", "first")
	})
}

func TestLastHolderRestoresItsValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.requireValues(t, 10, "first", "first")
		s.startNode("0", vfs.NewMemory())
		s.startNode("1", vfs.NewMemory())
		s.settleLayout()
		s.requireValues(t, 10, "second", "first")
	})
}

// Each proposer adds its numbers to a set, so a lost or forked value shows as a missing number.
func TestNoChangeIsLostWhileNodesJoinLeaveAndLosePower(t *testing.T) {
	for seed := range uint64(400) {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, seed)
			s.addNodes(4)
			var tasks sync.WaitGroup
			var confirmed [3][]byte
			for proposer := range byte(len(confirmed)) {
				r := s.openRegister(0)
				tasks.Go(func() {
					for number := 20 * proposer; number < 20*proposer+10; number++ {
						if s.drawNumber(2) == 0 {
							r = s.openRegister(0)
						}
						if _, err := r.UpdateValue(t.Context(), func(current []byte, _ bool) ([]byte, error) {
							return slices.Compact(slices.Sorted(slices.Values(append([]byte{number}, current...)))), nil
						}); err == nil {
							confirmed[proposer] = append(confirmed[proposer], number)
						}
					}
				})
			}
			for range 60 {
				s.waitRandomly()
				switch name := fmt.Sprint(s.drawNumber(len(s.nodes))); s.drawNumber(3) {
				case 0:
					s.nodes[name].IsDraining = !s.nodes[name].IsDraining
					s.planLayout()
				case 1:
					s.planLayout()
					s.transferValues(name)
				default:
					s.cutPower(name)
				}
			}
			tasks.Wait()
			s.settleLayout()
			require.Len(t, s.layout.Load().Epochs, 1, "seed %d", seed)
			final, err := s.openRegister(0).ReadValue(t.Context())
			require.NoError(t, err, "seed %d", seed)
			require.NotEmpty(t, final, "seed %d", seed)
			require.Subset(t, final, slices.Concat(confirmed[:]...), "seed %d", seed)
		})
	}
}

func TestLayoutSeparatesRacksAndKeepsTheHoldersOfVersion2InEpoch0(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.addNodes(6)
		var registers []*Register
		for index := range 200 {
			registers = append(registers, s.openRegister(index))
		}
		s.nodes["4"].IsDraining = true
		s.planLayout()
		for _, r := range registers {
			sets, racks := newPlacement(s.layout.Load()).listHolderSets(r.Key), map[string]*metadata.RegisterMember{}
			for index := range holderCount {
				require.Equal(t, r.Holders.Quorums[0].Holders[index].Endpoint, sets[0][index].Endpoint)
				racks[sets[1][index].Rack] = sets[1][index]
			}
			require.Len(t, racks, holderCount)
		}
	})
}
