package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestOnlyDiscardsGetDiscardMarks(t *testing.T) {
	var batch deleteBatch
	deleted, discarded := cluster.NeedleKey{Volume: 1}, cluster.NeedleKey{Volume: 1, Sequence: 1}
	batch.addRequest(protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{deleted, discarded}, Discards: []cluster.NeedleKey{discarded}})
	require.Equal(t, []cluster.NeedleKey{deleted, discarded, discarded.WithFlag(cluster.DiscardMark)}, batch.needles)
}
