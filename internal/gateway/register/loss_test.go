package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestLossIsReportedForExactlyTheRegistersWithTwoLostLogs(t *testing.T) {
	const registerCount = 60
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.addNodes(3)
		s.settleLayout()
		s.requireValues(t, registerCount, "first", "first")
		before := newPlacement(s.layout.Load())
		for _, name := range []string{"0", "1", "2"} {
			s.startNode(name, vfs.NewMemory())
		}
		s.settleLayout()
		s.addNodes(2)
		s.settleLayout()
		for index := range registerCount {
			r, lostCount := s.openRegister(index), 0
			for _, holder := range before.listHolderSets(r.Key)[0] {
				if holder.Name <= "2" {
					lostCount++
				}
			}
			value, err := r.ReadValue(t.Context())
			require.NoError(t, err)
			require.Equal(t, lostCount == holderCount, len(value) == 0, "register %d", index)
			require.Equal(t, lostCount >= 2, r.CheckLoss(0, time.Now()) != nil, "register %d", index)
			require.NoError(t, r.CheckLoss(r.Holders.LossUnix, time.Now()))
		}
		epochCount, memberCount := s.layout.Load().CountActive()
		require.Equal(t, [2]int{1, 8}, [2]int{epochCount, memberCount})
		require.Len(t, planLayoutAfterExpiry(s).Members, 8)
	})
}

func planLayoutAfterExpiry(s *site) *metadata.RegisterLayout {
	return registerlayout.PlanLayout(s.layout.Load(), nil, uint64(time.Now().AddDate(0, 0, 11).UnixMilli()))
}

func TestLossOfASiteOutlastsChangesOfTheLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rebuiltUnix := newSite(t, 0), time.Now().Unix()
		s.planLayout()
		registerlayout.RecordSiteLoss(s.layout.Load(), rebuiltUnix)
		s.addNodes(1)
		s.settleLayout()
		require.Equal(t, rebuiltUnix, s.openRegister(0).Holders.LossUnix)
		require.Len(t, planLayoutAfterExpiry(s).Members, 4)
	})
}

func TestRestartedHoldersAreRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		oldDisks := map[string]*vfs.Memory{"2": s.nodes["2"].disk.CloneAfterPowerLoss(0, 0), "0": s.nodes["0"].disk.CloneAfterPowerLoss(0, 0)}
		s.nodes["2"].isSilent.Store(true)
		s.requireValues(t, 10, "first", "first")
		time.Sleep(CallTimeout) // ends the late calls
		s.setSilent(false, "2")
		for _, name := range []string{"2", "0"} {
			s.startNode(name, oldDisks[name])
			s.nodes[name].StartRevision = s.layout.Load().Revision
			s.settleLayout()
		}
		require.Len(t, s.layout.Load().Members, holderCount)
		s.nodes["1"].isSilent.Store(true)
		s.requireValues(t, 10, "second", "first")
	})
}

func TestPriorLossIsUnknownUntilTheLayoutDatesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.cutPower("0")
		for _, expected := range []error{nil, ErrRefillPending} {
			r := s.openRegister(0)
			_, err := r.ReadValue(t.Context())
			require.NoError(t, err)
			_, err = r.GetPriorLossUnix(time.Now())
			require.Equal(t, expected, err)
			s.nodes["2"].isSilent.Store(true)
		}
	})
}

func TestLossDatedByAFastClockIsNotIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, usedUnix := newSite(t, 0), time.Now().Unix()
		s.settleLayout()
		fastLayout := *s.layout.Load()
		fastLayout.Revision = uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
		s.layout.Store(&fastLayout)
		loseLogs := func() {
			for _, name := range []string{"0", "1", "2"} {
				s.startNode(name, vfs.NewMemory())
			}
			s.settleLayout()
		}
		redateLosses := func() {
			s.layout.Store(registerlayout.RedateMembers(s.layout.Load(), time.Now()))
			s.settleLayout()
			time.Sleep(time.Hour)
		}
		loseLogs()
		require.ErrorIs(t, s.openRegister(0).CheckLoss(usedUnix, time.Now()), ErrMayBeLost)

		redateLosses()
		r, laterUseUnix := s.openRegister(0), time.Now().Unix()
		priorLossUnix, err := r.GetPriorLossUnix(time.Now())
		require.NoError(t, err)
		require.ErrorIs(t, r.CheckLoss(usedUnix, time.Now()), ErrMayBeLost)
		require.NoError(t, r.CheckLoss(laterUseUnix, time.Now()))
		require.NoError(t, r.CheckLoss(priorLossUnix, time.Now()))
		require.Same(t, s.layout.Load(), registerlayout.RedateMembers(s.layout.Load(), time.Now()))

		time.Sleep(time.Hour)
		loseLogs()
		redateLosses()
		require.ErrorIs(t, s.openRegister(0).CheckLoss(laterUseUnix, time.Now()), ErrMayBeLost)
		require.ErrorIs(t, s.openRegister(0).CheckLoss(priorLossUnix, time.Now()), ErrMayBeLost)
	})
}
