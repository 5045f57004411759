package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// newDisks returns one disk on each of count machines.
func newDisks(count int) []Disk {
	disks := make([]Disk, count)
	for index := range disks {
		name := fmt.Sprint(index)
		disks[index] = Disk{ID: cluster.DiskID(index), Node: name, Machine: name, Space: space.Disk{FreeBytes: 1000}}
	}
	return disks
}

// Failure kind 24.
func TestShardsNeverShareAMachineAndSpreadOverRacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.IntRange(1, 8).Draw(t, "rackCount")
		disks := newDisks(rapid.IntRange(0, 30).Draw(t, "diskCount"))
		machines, racks := map[string]bool{}, map[string]bool{}
		for index := range disks {
			machine := rapid.IntRange(0, 9).Draw(t, "machine")
			disk := &disks[index]
			disk.Machine, disk.Rack = fmt.Sprint(machine), fmt.Sprint(machine%rackCount)
			disk.Space.FreeBytes, disk.Load = rapid.Int64Range(-1, 300).Draw(t, "freeBytes"), rapid.Float64Range(0, 9).Draw(t, "load")
			disk.Space.IsUnknown = disk.Space.FreeBytes < 0
			if (disk.Space.IsUnknown || disk.Space.FreeBytes >= 100) && machine != 0 {
				machines[disk.Machine], racks[disk.Rack] = true, true
			}
		}
		request := Request{Count: rapid.IntRange(1, 6).Draw(t, "count"), SizeBytes: 100, Priority: space.Critical, Existing: []Location{{Machine: "0"}}, Prefer: []string{"3"}}
		chosen := ChooseDisks(disks, request, newRandom())
		require.Len(t, chosen, min(request.Count, len(machines)))
		usedRacks := map[string]bool{}
		for _, disk := range chosen {
			require.True(t, machines[disk.Machine], "machine %s is used twice or has no room", disk.Machine)
			delete(machines, disk.Machine)
			usedRacks[disk.Rack] = true
		}
		require.Len(t, usedRacks, min(len(chosen), len(racks)))
	})
}

func TestPreferencesYieldInOrder(t *testing.T) {
	chooseNodes := func(disks []Disk, request Request) (nodes []string) {
		request.Count = 2
		for _, disk := range ChooseDisks(disks, request, newRandom()) {
			nodes = append(nodes, disk.Node)
		}
		return nodes
	}
	disks := newDisks(3)
	disks[2].Load = 50
	require.Equal(t, "2", chooseNodes(disks, Request{Prefer: []string{"2"}})[0])
	require.ElementsMatch(t, []string{"0", "2"}, chooseNodes(disks, Request{Prefer: []string{"1"}, Avoid: []string{"1"}}))
	require.ElementsMatch(t, []string{"1", "2"}, chooseNodes(disks, Request{Avoid: []string{"0", "1", "2"}}))
	disks[0].Degraded = true
	require.ElementsMatch(t, []string{"1", "2"}, chooseNodes(disks, Request{Avoid: []string{"1"}}))
	require.ElementsMatch(t, []string{"0", "1"}, chooseNodes(disks[:2], Request{Avoid: []string{"0", "1"}}))
}

// countChoices places volumes, of which the last openCount stay open, and counts the shards on each disk.
func countChoices(disks []Disk, volumeCount, openCount int) map[cluster.DiskID]int {
	random, counts := newRandom(), map[cluster.DiskID]int{}
	var open []Disk
	for range volumeCount {
		for _, disk := range ChooseDisks(disks, Request{Count: 2}, random) {
			counts[disk.ID]++
			disks[disk.ID].Load++
			open = append(open, disk)
		}
		for ; len(open) > 2*openCount; open = open[1:] {
			disks[open[0].ID].Load--
		}
	}
	return counts
}

// Failure kind 25.
func TestOpenVolumesSpreadEvenly(t *testing.T) {
	counts := slices.Collect(maps.Values(countChoices(newDisks(50), 100, 100)))
	require.Len(t, counts, 50)
	require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 2)
}

// Failure kind 25.
func TestEmptyDiskFillsFasterWithoutBecomingAHotSpot(t *testing.T) {
	for _, openCount := range []int{0, 10, 100} {
		disks := newDisks(20)
		disks[0].Space.FreeBytes = 10_000
		const volumeCount = 4000
		ratio := float64(countChoices(disks, volumeCount, openCount)[0]) / (2 * volumeCount / 20)
		t.Logf("with %d open volumes the empty disk takes %.2f times the mean", openCount, ratio)
		require.Greater(t, ratio, 1.1)
		require.Less(t, ratio, 3.0)
	}
}

func BenchmarkChooseDisks(b *testing.B) {
	disks, random := newDisks(18_000), newRandom()
	for b.Loop() {
		ChooseDisks(disks, Request{Count: 2}, random)
	}
}

func TestSampleOfALargeSiteKeepsTheRules(t *testing.T) {
	const diskCount = 20 * sampleSize
	disks, random := newDisks(diskCount), newRandom()
	for index := range disks {
		disks[index].Rack = "large"
	}
	slices.SortFunc(disks, func(a, b Disk) int { return strings.Compare(a.Node, b.Node) })
	FindNodeDisks(disks, "7")[0].Rack = "small"
	for range 20 {
		chosen := ChooseDisks(disks, Request{Count: 2, Prefer: []string{"3"}}, random)
		require.Equal(t, []string{"3", "7"}, []string{chosen[0].Node, chosen[1].Node}, "the preferred node, and the only one in another rack")
		chosen = ChooseDisks(disks, Request{Count: 1, IsEligible: func(disk *Disk) bool { return disk.ID == 9 }}, random)
		require.Equal(t, FindNodeDisks(disks, "9"), chosen)
	}
}

func TestShardsOfJobsSpreadWhateverTheOpenVolumes(t *testing.T) {
	disks := []Disk{{Node: "idle", Machine: "idle"}, {Node: "loaded", Machine: "loaded", Load: 2}}
	random, counts := newRandom(), map[string]int{}
	for range 1000 {
		counts[ChooseDisks(disks, Request{Count: 1, GetLoad: func(*Disk) float64 { return 0 }}, random)[0].Node]++
	}
	require.InDelta(t, 500, counts["loaded"], 60)
}

func TestShardsOfJobsGoToTheDisksWithTheLeastWork(t *testing.T) {
	disks := make([]Disk, 32)
	for index := range disks {
		disks[index].Machine = fmt.Sprint(index)
	}
	random, counts := newRandom(), map[string]float64{}
	for range 3 * len(disks) {
		counts[ChooseDisks(disks, Request{Count: 1, GetLoad: func(disk *Disk) float64 { return counts[disk.Machine] }}, random)[0].Machine]++
	}
	for _, disk := range disks {
		require.InDelta(t, 3, counts[disk.Machine], 1)
	}
}
