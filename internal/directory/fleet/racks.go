package fleet

import (
	"cmp"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
)

// listRackMachines returns planner.Input.RackMachines. No volume needs more than a stripe's machines, so each list has
// that many at most: those with most space.
func (f *Fleet) listRackMachines(topology *replicated.Topology, disks map[cluster.DiskID]planner.Disk) map[string][]planner.RackMachine {
	machines := map[placement.Location]planner.RackMachine{}
	for id, disk := range disks {
		if disk.Rack == "" || !isInService(disk) {
			continue
		}
		account, machine := f.getSpace(topology, id), machines[disk.Location]
		usableBytes := account.GetUsableBytes(space.Background)
		if account.IsUnknown { // so that an election clears no violation
			usableBytes = math.MaxInt64
		}
		if machine.Name, machine.AnyDiskBytes = disk.Machine, max(machine.AnyDiskBytes, usableBytes); !disk.IsFlash {
			machine.HardDiskBytes = max(machine.HardDiskBytes, usableBytes)
		}
		machines[disk.Location] = machine
	}
	racks := map[string][]planner.RackMachine{}
	for location, machine := range machines {
		racks[location.Rack] = append(racks[location.Rack], machine)
	}
	for rack, members := range racks {
		slices.SortFunc(members, func(left, right planner.RackMachine) int { return cmp.Compare(right.HardDiskBytes, left.HardDiskBytes) })
		racks[rack] = members[:min(len(members), cluster.WideFragments)]
	}
	return racks
}

// hasRackGrown reports whether a rack has more machines with space than before. Most restarts leave that unchanged.
func (s snapshot) hasRackGrown(previous snapshot) bool {
	for rack, machines := range s.rackMachines {
		if countMachinesWithSpace(machines) > countMachinesWithSpace(previous.rackMachines[rack]) {
			return true
		}
	}
	return false
}

func countMachinesWithSpace(machines []planner.RackMachine) (count int) {
	for _, machine := range machines {
		if machine.AnyDiskBytes > 0 {
			count++
		}
	}
	return count
}
