package restorelog

import (
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestTakedownLogMarksACopyWithoutDeletingIt(t *testing.T) {
	log := New(vfs.OS{}, t.TempDir(), slog.New(slog.DiscardHandler)).Takedowns
	object, duplicate := cluster.NeedleKey{Volume: 1}, cluster.NeedleKey{Volume: 2}
	log.RecordTakedowns([]objectid.ID{{Needle: object, MediaCode: 1}}, []objectid.ID{{Needle: duplicate, MediaCode: 1}})
	tombstones, _, err := log.ListTakedowns(protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64})
	require.NoError(t, err)
	require.Equal(t, []cluster.NeedleKey{object, object.WithFlag(cluster.TakedownMark), duplicate.WithFlag(cluster.TakedownMark)}, tombstones)
}
