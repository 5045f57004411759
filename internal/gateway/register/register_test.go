package register

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestProposersAgreeDespiteTheLossOfOneHolder(t *testing.T) {
	for seed := range uint64(3000) {
		requireAgreementAfterLoss(t, seed)
	}
}

func requireAgreementAfterLoss(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, seed)
		s.settleLayout()
		var tasks sync.WaitGroup
		chosen := make([]string, 1+seed/12%4)
		for index := range chosen {
			tasks.Go(func() { chosen[index], _ = setOnce(t.Context(), s.openRegister(0), fmt.Sprint("value ", index)) })
		}
		for range seed / 48 % 8 {
			s.waitRandomly()
		}
		if seed/6%2 == 0 {
			s.nodes["0"].isSilent.Store(true)
		} else {
			s.startNode("0", vfs.NewMemory())
		}
		tasks.Wait()
		time.Sleep(time.Minute)
		repeated, err := setOnce(t.Context(), s.openRegister(0), "repeat")
		require.NoError(t, err)
		for _, value := range chosen {
			require.Contains(t, []string{"", repeated}, value, "seed %d", seed)
		}
		require.Contains(t, chosen, repeated, "seed %d: some proposer must succeed", seed)
	})
}

func TestEveryContendingProposerLearnsTheChosenValue(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			s, chosen := newSite(t, seed), make([]string, 200)
			var tasks sync.WaitGroup
			for index := range chosen {
				tasks.Go(func() { chosen[index], _ = setOnce(t.Context(), s.openRegister(0), fmt.Sprint("value ", index)) })
			}
			tasks.Wait()
			require.NotEmpty(t, chosen[0])
			require.Len(t, slices.Compact(chosen), 1)
		})
	}
}

func TestRegisterExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.requireValues(t, 1, "first", "first")
		for _, expected := range []string{"first", ""} {
			time.Sleep(59 * time.Minute)
			value, err := s.openRegister(0).ReadValue(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, string(value))
		}
	})
}

func TestRejectedPrepareExtendsTheLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTestTable()
		acceptValue(table, 0, 3, "first")
		state, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{Ballot: 2, Lifetime: 2 * time.Hour})
		require.NoError(t, err)
		require.Equal(t, 2*time.Hour, state.Lifetime)
	})
}

func TestRestartedHolderDoesNotVoteAgainInOneOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.nodes["1"].isSilent.Store(true)
		s.settleLayout()
		_, err := s.openRegister(0).UpdateValue(t.Context(), func([]byte, bool) ([]byte, error) {
			s.startNode("0", vfs.NewMemory())
			return []byte("value"), nil
		})
		require.ErrorIs(t, err, ErrNoQuorum)
	})
}

func TestFullTableRefusesNewRegistersAndKeepsRoomForKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, large := newSite(t, 0), string(bytes.Repeat([]byte{1}, 100<<10))
		s.requireValues(t, 5, "first", "first")
		fillTable := func(firstIndex int) (acceptedCount int) {
			for index := range 20 {
				r := s.openRegister(firstIndex + index)
				r.Lifetime = 24 * time.Hour
				if _, err := setOnce(t.Context(), r, large); err == nil {
					acceptedCount++
				}
			}
			return acceptedCount
		}
		require.Equal(t, 8, fillTable(100))
		s.requireValues(t, 5, "second", "first")
		s.requireValues(t, 50, "first", "first")
		time.Sleep(25 * time.Hour)
		require.Equal(t, 8, fillTable(200))
	})
}

func TestExpiredRegistersBehindALongLivedOneFreeTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, large := newSite(t, 0), string(make([]byte, 100<<10))
		for round := range 5 {
			r := s.openRegister(0)
			r.Lifetime = 24 * time.Hour
			chosen, _ := setOnce(t.Context(), r, fmt.Sprint(round))
			require.Equal(t, "0", chosen)
			for index := range 5 {
				_, err := setOnce(t.Context(), s.openRegister(1+5*round+index), large)
				require.NoError(t, err)
			}
			time.Sleep(80 * time.Minute)
		}
	})
}

func TestHoldersAreSpreadAndStable(t *testing.T) {
	var nodes []candidate
	for index := range 20 {
		name := fmt.Sprint(index/2, "-", index%2)
		nodes = append(nodes, newCandidate(&metadata.RegisterMember{Name: name, Machine: name[:1]}))
	}
	counts, random := map[candidate]int{}, rand.NewChaCha8([32]byte{})
	for range 10_000 {
		var key protocol.RegisterKey
		_, _ = random.Read(key[:])
		holders, machines := selectCandidates(key, nodes, true), map[byte]bool{}
		for _, holder := range holders {
			counts[holder]++
			machines[holder.Name[0]] = true
		}
		require.Len(t, machines, holderCount)
		added := slices.DeleteFunc(selectCandidates(key, nodes[1:], true), func(holder candidate) bool { return slices.Contains(holders, holder) })
		require.LessOrEqual(t, len(added), 1)
	}
	for _, node := range nodes {
		require.InEpsilon(t, 1500, counts[node], 0.15)
	}
}
