package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestWideningsLeaveAQuarterOfTheNodesAndAllOtherSlotsFree(t *testing.T) {
	const machineCount = 64
	var disks []placement.Disk
	for index := range machineCount {
		name := fmt.Sprintf("%02d", index)
		disks = append(disks, placement.Disk{ID: cluster.DiskID(index), Node: name, Machine: name})
	}
	s, random := New(t.Context(), Options{JobsPerNode: 1}), rand.New(rand.NewPCG(1, 1))
	startJobs := func(purpose planner.Purpose) (nodes []string) {
		job := &planner.Job{Kind: metadata.BuildStripe, Purpose: purpose, Targets: make([]planner.Target, cluster.WideFragments), MinTargetCount: cluster.WideFragments}
		assessed := &assessment{Input: planner.Input{Volume: &state.Volume{}, MachineCount: machineCount}, Decision: planner.Decision{Job: job}}
		for {
			placed, _ := s.placeJob(0, assessed, func(request placement.Request) (targets []fleet.Target) {
				for _, disk := range placement.ChooseDisks(disks, request, random) {
					targets = append(targets, fleet.Target{ID: disk.ID, Disk: fleet.Disk{Disk: planner.Disk{Node: disk.Node}}})
				}
				return targets
			})
			if placed == nil {
				return nodes
			}
			s.jobs.load.addJob(placed, 1)
			nodes = append(nodes, (&runningJob{jobPlacement: placed}).listNodes()...)
		}
	}
	nodes := startJobs(planner.Widen)
	require.Len(t, nodes, machineCount*3/4)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(nodes))), len(nodes))
	require.Len(t, startJobs(planner.Compact), machineCount-machineCount%cluster.WideFragments)
}

func TestJobsReadTheReplicaWhoseDiskHasLessWork(t *testing.T) {
	const slotLimit = 2
	assessed := &assessment{
		Input: planner.Input{
			Volume: &state.Volume{Shards: []state.Shard{{ID: 11, Disk: 1}, {ID: 12, Disk: 2}}},
			Disks:  map[cluster.DiskID]planner.Disk{1: {Node: "one"}, 2: {Node: "two"}},
		},
		Decision: planner.Decision{Job: &planner.Job{Kind: metadata.BuildStripe, Width: cluster.NarrowWidth, Placement: placement.Request{SizeBytes: 100}}},
	}
	load := newJobLoad()
	var placements []*jobPlacement
	for _, expected := range []cluster.ShardID{11, 12, 11, 12} {
		placed := load.chooseSource(assessed, slotLimit)
		require.Equal(t, expected, placed.source)
		load.addJob(placed, 1)
		placements = append(placements, placed)
	}
	require.Equal(t, map[cluster.DiskID]int64{1: 800, 2: 800}, load.diskBytes)
	require.Nil(t, load.chooseSource(assessed, slotLimit))
	for _, placed := range placements {
		load.addJob(placed, -1)
	}
	require.Equal(t, newJobLoad(), load)
}

func TestUrgentDemotionGetsTwiceTheSlots(t *testing.T) {
	s := New(t.Context(), Options{JobsPerNode: 2})
	for urgency, expectedCount := range map[planner.Urgency]int{planner.UrgencyScheduled: 2, planner.UrgencyRequested: 4} {
		assessed := &assessment{
			Input: planner.Input{
				Volume: &state.Volume{Shards: []state.Shard{{ID: 11, Disk: 1}}}, Disks: map[cluster.DiskID]planner.Disk{1: {Node: "one"}},
			},
			Decision: planner.Decision{Job: &planner.Job{Kind: metadata.BuildStripe, Width: cluster.NarrowWidth, Purpose: planner.Demote, Urgency: urgency}},
		}
		load, jobCount := newJobLoad(), 0
		placeJob := func() *jobPlacement {
			return s.placeJobUnderLoad(load, 0, assessed, func(placement.Request) []fleet.Target { return nil })
		}
		for placed := placeJob(); placed != nil; placed = placeJob() {
			load.addJob(placed, 1)
			jobCount++
		}
		require.Equal(t, expectedCount, jobCount)
	}
}
