package tenancy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestQueuedGarbageWithATombstoneIsNotSubtractedAgain(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	volume := machine.MustApply(state.CreateVolume{}).Volume
	takenDown, replaced := objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, Size: 10}, objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: 1}, Size: 3}
	machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{takenDown.Needle}))
	meter := Meter{Peer: &rpc.DirectoryClient{Site: cluster.SiteB}, ScanGarbage: func(_ context.Context, visit func(objectid.ID)) error {
		visit(takenDown)
		visit(replaced)
		return nil
	}}
	sums := metadata.UsageCounters{}
	require.NoError(t, meter.subtractGarbage(t.Context(), sums, func(read func(state.View) error) error { return read(machine.View) }))
	require.Equal(t, metadata.UsageCounters{{}: {ObjectCount: -1, ByteCount: -3}}, sums)
}
