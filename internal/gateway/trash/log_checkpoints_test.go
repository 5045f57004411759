package trash

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestAnotherGatewayGetsACheckpointOfTheLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newLogFixture(vfs.NewMemory()), newLogFixture(vfs.NewMemory())
		ctx, stopSender := context.WithCancel(t.Context())
		go sender.SendCheckpoints(ctx, cluster.Node{Name: "a-0"}, func(ctx context.Context, lines protocol.LogLines) error {
			_, err := receiver.AppendForwardedLines(ctx, lines)
			return err
		})
		expected := protocol.LogPosition{Node: "a-0"}
		recordEntries := func(count int) {
			for range count {
				expected.UnixMilli = time.Now().UnixMilli()
				require.NoError(t, sender.recordObjects(2))
				time.Sleep(checkpointInterval / 10) // of simulated time
			}
		}
		requireSingleCheckpoint := func() {
			time.Sleep(3 * checkpointInterval)
			page, err := receiver.restartAfterPowerLoss().ListCheckpoints(protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64})
			require.NoError(t, err)
			require.Equal(t, []protocol.LogCheckpoint{{Position: expected}}, page.Checkpoints)
		}
		recordEntries(35)
		requireSingleCheckpoint()

		receiver.isDiskFull.Store(true)
		recordEntries(1)
		receiver.isDiskFull.Store(false)
		requireSingleCheckpoint()

		recordEntries(2)
		stopSender()
		requireSingleCheckpoint()
	})
}
