package placement

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
)

var volumeCountFlag = flag.Int("volumes", 70_000, "replicated volumes that the test of two failed machines places")

const machineCount = 1500

// newRackedSite returns disks in racks of 20 machines, sorted by Node.
func newRackedSite(disksPerMachine int) (disks []Disk) {
	for index := range machineCount * disksPerMachine {
		name := fmt.Sprintf("host-%04d", index/disksPerMachine)
		disks = append(disks, Disk{ID: cluster.DiskID(index), Node: name, Machine: name, Rack: fmt.Sprint(index / disksPerMachine / 20), Space: space.Disk{FreeBytes: 1000}})
	}
	return disks
}

func choosePair(t testing.TB, disks []Disk, nodes NodeIndex, random *rand.Rand) [2]string {
	chosen := ChooseDisks(disks, Request{Count: 2, IsReplicated: true, Nodes: nodes}, random)
	require.Len(t, chosen, 2)
	require.NotEqual(t, chosen[0].Rack, chosen[1].Rack)
	require.False(t, chosen[0].Degraded || chosen[1].Degraded)
	return [2]string{min(chosen[0].Machine, chosen[1].Machine), max(chosen[0].Machine, chosen[1].Machine)}
}

// Without partners, 70,000 volumes cover 6% of the pairs, and a million 59%.
func TestTwoFailedMachinesRarelyShareAVolume(t *testing.T) {
	disks, random, pairs := newRackedSite(1), newRandom(), map[[2]string]bool{}
	nodes := NewNodeIndex(disks)
	for index := range *volumeCountFlag {
		// The site grows by half, and 5% of it is unhealthy at any time.
		disks[random.IntN(machineCount)].Degraded = random.IntN(20) == 0
		size := min(1000+index/10, machineCount)
		pairs[choosePair(t, disks[:size], nodes[:size], random)] = true
	}
	partnerCounts := map[string]int{}
	for pair := range pairs {
		partnerCounts[pair[0]]++
		partnerCounts[pair[1]]++
	}
	probability, counts := float64(len(pairs))/(machineCount*(machineCount-1)/2), slices.Sorted(maps.Values(partnerCounts))
	t.Logf("%.2f%% of the pairs share a volume; a machine has %d to %d partners", 100*probability, counts[0], counts[len(counts)-1])
	require.Less(t, probability, 0.05)
	require.Len(t, counts, machineCount)
	require.Greater(t, counts[0], minPartnerCount)
}

func TestAnyTwoHealthyMachinesTakeAVolume(t *testing.T) {
	disks := newRackedSite(1)
	other := slices.IndexFunc(disks, func(disk Disk) bool {
		return disk.Rack != disks[0].Rack && !arePartners(disk.Machine, disks[0].Machine, partnerShare)
	})
	for index := range disks {
		disks[index].Degraded = index != 0 && index != other
	}
	require.Equal(t, [2]string{disks[0].Machine, disks[other].Machine}, choosePair(t, disks, nil, newRandom()))
}

func TestRepairChoosesAPartnerOfTheSurvivor(t *testing.T) {
	disks, random := newRackedSite(2), newRandom()
	for _, survivor := range disks[:100] {
		request := Request{Count: 1, IsReplicated: true, Existing: []Location{{Machine: survivor.Machine, Rack: survivor.Rack}}}
		require.True(t, arePartners(survivor.Machine, ChooseDisks(disks, request, random)[0].Machine, partnerShare))
	}
}

func BenchmarkChoosePartners(b *testing.B) {
	disks, random := newRackedSite(13), newRandom()
	for b.Loop() {
		choosePair(b, disks, nil, random)
	}
}
