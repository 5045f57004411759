package register

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// newTestDirectory returns a directory that answers after delay.
func newTestDirectory(delay time.Duration) ExchangePosition {
	var positions registerlayout.LogPositions
	return func(_ context.Context, position protocol.RegisterLogPosition) (int64, error) {
		time.Sleep(delay)
		return positions.ExchangePosition(position), nil
	}
}

// answerAsNewLeader is a directory that has lost all positions.
func answerAsNewLeader(_ context.Context, position protocol.RegisterLogPosition) (int64, error) {
	return position.SyncedUnix, nil
}

// newSiteWithOldLogs sets register 0 on nodes "0" and "1", and then restarts rolledBack with their earlier logs.
func newSiteWithOldLogs(t *testing.T, rolledBack []string, directories ...ExchangePosition) *site {
	s, oldDisks := newSite(t, 0, directories...), map[string]*vfs.Memory{}
	s.settleLayout()
	for _, name := range rolledBack {
		oldDisks[name] = s.nodes[name].disk.CloneAfterPowerLoss(0, 0)
	}
	time.Sleep(time.Second) // the resolution of a position
	s.nodes["2"].isSilent.Store(true)
	s.requireValues(t, 1, "first", "first")
	time.Sleep(time.Minute)
	s.setSilent(false, "2")
	for name, disk := range oldDisks {
		s.startNode(name, disk)
		s.nodes[name].StartRevision = s.layout.Load().Revision
	}
	return s
}

func TestOldLogAbstainsWhileTheLastHolderIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOldLogs(t, []string{"0"}, answerAsNewLeader, newTestDirectory(rollbackCheckTimeout/2))
		last := s.nodes["1"]
		last.isSilent.Store(true)
		for _, last.IsAbsent = range []bool{false, true, false} {
			_, err := s.openRegister(0).ReadValue(t.Context())
			require.ErrorIs(t, err, ErrNoQuorum)
			s.settleLayout()
		}
		s.setSilent(false, last.Name)
		s.settleLayout()
		last.isSilent.Store(true)
		s.requireValues(t, 1, "second", "first")
	})
}

func TestTwoOldLogsAreReportedAsALoss(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * rollbackCheckTimeout} {
		synctest.Test(t, func(t *testing.T) {
			s := newSiteWithOldLogs(t, []string{"0", "1"}, answerAsNewLeader, newTestDirectory(delay))
			s.settleLayout()
			time.Sleep(time.Minute)
			s.settleLayout()
			require.ErrorIs(t, s.openRegister(0).CheckLoss(0, time.Now()), ErrMayBeLost)
		})
	}
}

func TestPowerLossesAreNoRollbacks(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, seed, newTestDirectory(0), newTestDirectory(time.Minute))
			s.settleLayout()
			members := slices.Clone(s.layout.Load().Members)
			for round := range 10 {
				failing := s.nodes[s.listNames()[s.drawNumber(holderCount)]]
				failing.isSyncFailing.Store(true)
				s.requireValues(t, round+1, "first", "first")
				s.cutPower(s.listNames()...)
				failing.isSyncFailing.Store(false)
			}
			s.nodes["2"].isSilent.Store(true)
			s.requireValues(t, 10, "second", "first")
			s.planLayout()
			require.Equal(t, members, s.layout.Load().Members)
		})
	}
}
