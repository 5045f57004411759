package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestDrainBelowTheWidthNeedsSpaceForANarrowStripe(t *testing.T) {
	const fragmentBytes, narrowFragmentBytes = 100, 250
	for usableBytes, expected := range map[int64]bool{narrowFragmentBytes - 1: false, narrowFragmentBytes: true} {
		input, usable := planner.Input{Volume: &state.Volume{}, Disks: map[cluster.DiskID]planner.Disk{}}, machineSpace{}
		stripe := &cluster.Stripe{Bounds: cluster.StripeBounds{cluster.WideWidth: 1}}
		for fragment := range uint8(cluster.WideFragments) {
			disk, machine := cluster.DiskID(fragment), fmt.Sprint(fragment)
			input.Volume.Shards = append(input.Volume.Shards, state.Shard{Disk: disk, Stripe: stripe, Fragment: fragment, SizeBytes: fragmentBytes})
			input.Disks[disk], usable[machine] = planner.Disk{Location: placement.Location{Machine: machine}}, usableBytes
		}
		delete(usable, "0")
		require.Equal(t, expected, usable.allocateDrain(input, map[cluster.DiskID]bool{0: true}))
	}
}
