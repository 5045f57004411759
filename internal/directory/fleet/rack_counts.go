package fleet

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
)

// countRackMachines returns planner.Input.RackMachineCounts. No volume needs more than a stripe's machines, so the
// counts stop there, and most restarts leave them unchanged.
func (s snapshot) countRackMachines() map[string]int {
	counts, isCounted := map[string]int{}, map[placement.Location]bool{}
	for _, disk := range s.disks {
		if disk.Rack != "" && disk.Availability == planner.Available && !disk.Draining && !disk.IsContested && !isCounted[disk.Location] {
			isCounted[disk.Location], counts[disk.Rack] = true, min(counts[disk.Rack]+1, cluster.StripeFragments)
		}
	}
	return counts
}

func (s snapshot) hasRackGrown(previous snapshot) bool {
	for rack, count := range s.rackMachineCounts {
		if count > previous.rackMachineCounts[rack] {
			return true
		}
	}
	return false
}
