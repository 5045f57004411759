package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// newRestartPlacement has 1,500 nodes in racks of 40, of which the first restartCount have restarted in epoch 2.
func newRestartPlacement(restartCount int) *placement {
	layout := &metadata.RegisterLayout{Revision: 2, Epochs: []uint64{1, 2}}
	for index := range 1500 {
		member := metadata.RegisterMember{Name: fmt.Sprint("node-", index), Machine: fmt.Sprint(index), Rack: fmt.Sprint(index / 40), LogID: uint64(index + 1), FirstEpoch: 1}
		if ended := member; index < restartCount {
			ended.EndEpoch, member.FirstEpoch = 2, 2
			layout.Members = append(layout.Members, ended)
		}
		layout.Members = append(layout.Members, member)
	}
	return newPlacement(layout)
}

func generateKeys(count int) []protocol.RegisterKey {
	keys, random := make([]protocol.RegisterKey, count), rand.NewPCG(1, 2)
	for index := range keys {
		endian.PutUint64(keys[index][:], random.Uint64())
	}
	return keys
}

func TestTransferSkipsOnlyRegistersThatKeepTheirHolders(t *testing.T) {
	p, skippedCount := newRestartPlacement(40), 0
	for _, key := range generateKeys(2000) {
		if sets := p.listHolderSets(key); p.hasStableHolders(key) {
			require.True(t, slices.Equal(sets[0], sets[1]), "key %x", key)
			skippedCount++
		}
	}
	require.Greater(t, skippedCount, 1750) // 8% have a holder in the restarted rack
}

func TestFlappingNodeFailsNoRegisterWhileNoTransferEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.addNodes(4)
		s.settleLayout()
		for restartCount := range 20 {
			s.cutPower("0")
			s.nodes["0"].StartRevision = s.layout.Load().Revision
			s.nodes["0"].isSilent.Store(true)
			s.planLayout()
			s.requireValues(t, restartCount, "second", "first")
			s.requireValues(t, restartCount+1, "first", "first")
		}
		require.Len(t, s.layout.Load().Epochs, 21)
	})
}

// BenchmarkPlanTransfers measures an epoch's cost for one node, with the keys of 50,000 uploads/s and with a full table.
func BenchmarkPlanTransfers(b *testing.B) {
	for _, registerCount := range []int{225_000, 3_500_000} {
		b.Run(fmt.Sprint(registerCount), func(b *testing.B) {
			table, p, value := NewTable(1<<30, time.Now(), nil), newRestartPlacement(1), make([]byte, 100)
			for _, key := range generateKeys(registerCount) {
				table.saveEntryLocked(entry{key: key, state: protocol.RegisterState{Value: value}}, time.Hour)
			}
			for b.Loop() {
				table.planTransfers(p)
			}
		})
	}
}
