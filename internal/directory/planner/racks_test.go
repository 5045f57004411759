package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
)

// labelRacks puts the volume's holders in the rack "first", and the other disks in "second".
func (s *site) labelRacks() {
	for id := range s.input.Disks {
		s.editDisk(id, func(disk *planner.Disk) { disk.Rack = "second" })
	}
	for _, stored := range s.getVolume().Shards {
		s.editDisk(stored.Disk, func(disk *planner.Disk) { disk.Rack = "first" })
	}
	s.input.RackMachines = map[string][]planner.RackMachine{}
	for _, disk := range s.input.Disks {
		s.input.RackMachines[disk.Rack] = append(s.input.RackMachines[disk.Rack], planner.RackMachine{Name: disk.Machine, HardDiskBytes: 1 << 40})
	}
}

func TestRackViolationIsRecordedAndRepaired(t *testing.T) {
	s := newSite(t, 3, true)
	s.labelRacks()
	s.takeStep()
	require.Contains(t, s.decideNext().UnderReplicatedVolume.Reason, "one rack")
	pendingWork, err := s.machine.ListPendingWorkIDs(0, 10)
	require.NoError(t, err)
	require.Equal(t, []cluster.VolumeID{s.id}, pendingWork, "a new leader starts from this index")
	s.requireJobs("spread replicas 1")
	require.Nil(t, s.decideNext().UnderReplicatedVolume)

	s.input.MoveFrom = 3
	s.requireJobs()
}

func TestStripeIsSpreadAsFarAsTheRacksAllow(t *testing.T) {
	for diskCount, expectedMoveCount := range map[int]int{7: 1, 12: 3} {
		s := newStripedSite(t, diskCount)
		s.labelRacks()
		require.Len(t, s.runUntilStable(), expectedMoveCount)
		require.Nil(t, s.decideNext().UnderReplicatedVolume)
	}
}

func TestOpenVolumeInOneRackIsConfinedOnceAnotherRackHasAMachine(t *testing.T) {
	s := newSite(t, 3, false)
	s.labelRacks()
	require.True(t, s.decideNext().ViolatesRackSpread)
	delete(s.input.RackMachines, "second")
	require.False(t, s.decideNext().ViolatesRackSpread)
}
