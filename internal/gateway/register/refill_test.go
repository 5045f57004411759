package register

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

// newSiteWithOneSilentCopy leaves registerCount values only on node "1", which is silent. Node "2" has missed them, and
// node "0" has restarted with an old log.
func newSiteWithOneSilentCopy(t *testing.T, registerCount int) *site {
	s := newSite(t, 0)
	s.settleLayout()
	oldDisk := s.nodes["0"].disk.CloneAfterPowerLoss(0, 0)
	s.nodes["2"].isSilent.Store(true)
	s.requireValues(t, registerCount, "first", "first")
	time.Sleep(CallTimeout) // ends the late calls
	s.setSilent(false, "2")
	s.startNode("0", oldDisk)
	s.nodes["0"].StartRevision = s.layout.Load().Revision
	s.nodes["1"].isSilent.Store(true)
	return s
}

func TestRefillWaitsForTheLastHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 10)
		s.settleLayout()
		s.setSilent(false, "1")
		s.settleLayout()
		require.Len(t, s.layout.Load().Epochs, 1)
		s.nodes["1"].isSilent.Store(true)
		s.requireValues(t, 10, "second", "first")
	})
}

// readChecked returns the value of a register that was unused before sinceUnix.
func (s *site) readChecked(index int, sinceUnix int64) (string, error) {
	r := s.openRegister(index)
	value, err := r.ReadValue(s.t.Context())
	return string(value), cmp.Or(err, r.CheckLoss(sinceUnix, time.Now()))
}

func TestAbsentRefillSourceBlocksNoNewRegisterAndBoundsTheLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 0)
		s.nodes["1"].IsAbsent = true
		for range 10 {
			s.settleLayout()
			s.requireValues(t, 3, "first", "first")
			name := []string{"0", "2"}[s.drawNumber(2)]
			s.cutPower(name)
			s.nodes[name].StartRevision = s.layout.Load().Revision
		}
		s.settleLayout()
		_, err := s.readChecked(3, time.Now().Unix())
		require.NoError(t, err)
		require.LessOrEqual(t, len(s.layout.Load().Epochs), 4)
		require.Len(t, planLayoutAfterExpiry(s).Epochs, 1)
		s.nodes["1"].IsRemoved = true
		s.settleLayout()
		_, err = s.readChecked(3, 0)
		require.NoError(t, err)
	})
}

func TestOldLogHidesNoValueBeforeTheRefill(t *testing.T) {
	const registerCount = 10
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, registerCount)
		replaceSilentNode := func() {
			s.addNodes(3)
			s.nodes["1"].IsAbsent = true
			s.settleLayout()
		}
		for step, changeLayout := range []func(){func() {}, s.settleLayout, replaceSilentNode} {
			changeLayout()
			for index := range registerCount {
				_, err := s.readChecked(index, 0)
				require.ErrorIs(t, err, ErrRefillPending, "step %d", step)
			}
		}
		s.setSilent(false, "1")
		for index := range registerCount {
			value, err := s.readChecked(index, 0)
			require.NoError(t, err)
			require.Equal(t, "first", value)
		}
	})
}

func TestOldLogAcceptsNoValueThatWasPreparedBeforeItsRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		delayed := s.openRegister(0)
		_, err := delayed.PrepareUpdate(t.Context())
		require.NoError(t, err)
		oldDisk := s.nodes["0"].disk.CloneAfterPowerLoss(0, 0)
		s.nodes["2"].isSilent.Store(true)
		s.requireValues(t, 1, "first", "first")
		time.Sleep(CallTimeout) // ends the late calls
		s.setSilent(false, "2")
		s.startNode("0", oldDisk)
		chosen, err := setOnce(t.Context(), delayed, "second")
		require.NoError(t, err)
		require.Equal(t, "first", chosen)
	})
}

func TestOpenRegisterLearnsThatTheRefillHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 0)
		s.settleLayout()
		opened := s.openRegister(0)
		s.setSilent(false, "1")
		s.settleLayout()
		s.nodes["1"].isSilent.Store(true)
		_, err := opened.ReadValue(t.Context())
		require.NoError(t, cmp.Or(err, opened.CheckLoss(0, time.Now())))
	})
}

// Node "1" has learned the epoch after the restart from a transfer. It refuses the earlier one, but cannot redirect yet.
func TestReadAwaitsTheLayoutOfAHolderThatHasEnteredTheNextEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 0)
		s.setSilent(false, "1")
		opened, table := s.openRegister(0), s.nodes["1"].table.Load()
		s.planLayout()
		_, err := table.ServeTransfer(t.Context(), protocol.RegisterTransfer{Epoch: s.layout.Load().GetEpoch()})
		require.NoError(t, err)
		time.AfterFunc(refillSourceTimeout/10, func() { table.SetLayout(s.layout.Load()) })
		_, err = opened.ReadValue(t.Context())
		require.NoError(t, cmp.Or(err, opened.CheckLoss(0, time.Now())))
	})
}
