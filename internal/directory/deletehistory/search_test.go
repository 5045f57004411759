package deletehistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

func TestSearchOmitsTheObjectsOfNames(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.Now = time.Now()
	volume := machine.MustApply(state.CreateVolume{}).Volume
	native := objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, MediaCode: 1}
	named := objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: 1}, MediaCode: objectid.NamedMediaCode}
	command := state.NewDeleteNeedles([]cluster.NeedleKey{native.Needle, named.Needle})
	command.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, native, named)}}
	command.WallUnixMilli = machine.Now.UnixMilli()
	machine.MustApply(command)

	page, err := SearchPage(t.Context(), machine.View, nil, protocol.HistorySearch{BeforeUnixMilli: machine.Now.Add(time.Hour).UnixMilli()}, machine.Now)
	require.NoError(t, err)
	require.Len(t, page.IDs, 1)
	selected, err := objectid.Parse(page.IDs[0])
	require.NoError(t, err)
	require.Equal(t, native.Needle, selected.Needle)
}
