package register

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestOldLogIsDetectedAfterRestartsDuringACut(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isCut atomic.Bool
			local, peer := newTestDirectory(0), newTestDirectory(0)
			if isRolledBack {
				local = answerAsNewLeader
			}
			s := newSite(t, 0, local, func(ctx context.Context, position protocol.RegisterLogPosition) (int64, error) {
				if isCut.Load() {
					return 0, os.ErrDeadlineExceeded
				}
				return peer(ctx, position)
			})
			s.settleLayout()
			node, registerCount := s.nodes["0"], 0
			advancePositions := func() {
				for range 2 {
					time.Sleep(time.Minute)
					registerCount++
					s.requireValues(t, registerCount, "first", "first")
				}
			}
			oldDisk, logID := node.disk.CloneAfterPowerLoss(0, 0), node.table.Load().logID.Load()
			advancePositions()
			if isCut.Store(true); isRolledBack {
				node.stopDetector()
				s.startNode("0", oldDisk)
			}
			for _, staysCut := range []bool{true, true, false, false} {
				advancePositions()
				s.cutPower("0")
				isCut.Store(staysCut)
			}
			advancePositions()
			require.Equal(t, isRolledBack, node.table.Load().logID.Load() != logID)
		})
	}
}

func TestRestartedHolderGivesNoVoteWithinRestartVoteDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0, newTestDirectory(0))
		s.settleLayout()
		s.cutPower("0")
		r := s.openRegister(0)
		state, err := s.nodes["0"].table.Load().ServeRequest(t.Context(), protocol.RegisterRequest{Key: r.Key, Epoch: r.Holders.Epoch})
		require.NoError(t, err)
		require.GreaterOrEqual(t, state.Uptime, RestartVoteDelay)
	})
}
