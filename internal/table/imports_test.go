package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestPushedResponseWaitsForAllEarlierPushesOfItsEpoch(t *testing.T) {
	var progress importProgress
	recordPush := func(epoch, start, end uint64) []protocol.PushedResponse {
		position := protocol.PushPosition{Session: protocol.OutboxInterval{Start: 10, End: 12}, Entries: protocol.OutboxInterval{Start: start, End: end}}
		return progress.recordPush(protocol.TableMark{Epoch: epoch}, importedPush{position, make([]protocol.PushedResponse, 1)})
	}
	require.Empty(t, recordPush(1, 12, 13))
	require.Len(t, recordPush(1, 10, 11), 1)
	require.NotNil(t, progress.checkEnd(1, 0), "the session began with entry 11")
	require.Len(t, recordPush(1, 11, 12), 2)
	require.Nil(t, progress.checkEnd(1, 13))
	require.NotNil(t, progress.checkEnd(1, 14))
	require.NotNil(t, progress.checkEnd(2, 0))
	require.Empty(t, recordPush(2, 11, 12))
	require.NotNil(t, progress.checkEnd(2, 0))
}
