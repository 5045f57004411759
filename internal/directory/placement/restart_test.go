package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/space"
)

// restartSite restarts 75 racks in turn, and replaces each open volume that loses a replica. It returns how often a volume
// was replaced on average, and the highest load of a disk as a multiple of the mean.
func restartSite(prefersRestarted bool) (replacementsPerVolume, peakLoad float64) {
	const rackCount, rackSize, meanLoad = 75, 4, 10
	disks, random := make([]Disk, rackCount*rackSize), rand.New(rand.NewPCG(1, 1))
	for index := range disks {
		name := fmt.Sprintf("%04d", index)
		disks[index] = Disk{Node: name, Machine: name, Rack: fmt.Sprint(index / rackSize), Space: space.Disk{FreeBytes: 1}}
	}
	request := Request{Count: 2, IsReplicated: true, PrefersRestarted: prefersRestarted, Nodes: NewNodeIndex(disks)}
	addLoad := func(volume []Disk, load float64) {
		for _, chosen := range volume {
			disk := &FindNodeDisks(disks, chosen.Node)[0]
			disk.Load += load
			peakLoad = max(peakLoad, disk.Load/meanLoad)
		}
	}
	volumes := make([][]Disk, len(disks)*meanLoad/2)
	for index := range volumes {
		volumes[index] = ChooseDisks(disks, request, random)
		addLoad(volumes[index], 1)
	}
	for rack := range slices.Chunk(disks, rackSize) {
		request.IsEligible = func(disk *Disk) bool { return disk.Rack != rack[0].Rack }
		for index, volume := range volumes {
			if volume[0].Rack == rack[0].Rack || volume[1].Rack == rack[0].Rack {
				addLoad(volume, -1)
				volumes[index] = ChooseDisks(disks, request, random)
				addLoad(volumes[index], 1)
				replacementsPerVolume += 1 / float64(len(volumes))
			}
		}
		for index := range rack {
			rack[index].HasRestarted = true
		}
	}
	return replacementsPerVolume, peakLoad
}

func TestRollingRestartEndsAVolumeAboutOnceInEachSite(t *testing.T) {
	plainCount, plainLoad := restartSite(false)
	replacementCount, peakLoad := restartSite(true)
	t.Logf("replacements for each volume: %.2f, was %.2f; peak load: %.1f, was %.1f", replacementCount, plainCount, peakLoad, plainLoad)
	require.Greater(t, plainCount, 1.5)
	require.Less(t, replacementCount, 1.25)
	require.Less(t, peakLoad, 3.0)
}

func TestJobWaitsForABusyDiskOfTheRightRack(t *testing.T) {
	disks := []Disk{{Node: "busy", Machine: "busy", Rack: "empty"}, {Node: "crowded", Machine: "crowded", Rack: "used"}}
	request := Request{Count: 1, Existing: []Location{{Machine: "holder", Rack: "used"}}, IsBusy: func(disk *Disk) bool { return disk.Node == "busy" }}
	random := rand.New(rand.NewPCG(1, 1))
	require.Empty(t, ChooseDisks(disks, request, random))
	disks = append(disks, Disk{Node: "idle", Machine: "idle", Rack: "empty"})
	require.Equal(t, disks[2:], ChooseDisks(disks, request, random))
}
