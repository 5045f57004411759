package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

// newSiteWithOneSilentCopy leaves registerCount values only on node "1", which is silent. Node "2" has missed them, and
// node "0" has rejoined with an old log.
func newSiteWithOneSilentCopy(t *testing.T, registerCount int) *site {
	s := newSite(t, 0)
	s.settleLayout()
	oldDisk := s.nodes["0"].disk.CloneAfterPowerLoss(0, 0)
	s.nodes["2"].isSilent.Store(true)
	s.requireValues(t, registerCount, "first", "first")
	time.Sleep(CallTimeout) // ends the late calls
	s.nodes["2"].isSilent.Store(false)
	s.startNode("0", oldDisk)
	s.nodes["0"].StartRevision = s.layout.Load().Revision
	s.nodes["1"].isSilent.Store(true)
	s.settleLayout()
	return s
}

func TestRefillWaitsForTheLastHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 10)
		s.nodes["1"].isSilent.Store(false)
		s.settleLayout()
		require.Len(t, s.layout.Load().Epochs, 1)
		s.nodes["1"].isSilent.Store(true)
		s.requireValues(t, 10, "second", "first")
	})
}

func TestRefillEndsWithoutAnAbsentHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOneSilentCopy(t, 0)
		s.requireValues(t, 10, "first", "first")
		s.nodes["1"].IsAbsent = true
		s.settleLayout()
		require.Len(t, s.layout.Load().Epochs, 1)
	})
}

func TestOldLogHidesNoValueBeforeTheRefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value, err := newSiteWithOneSilentCopy(t, 1).openRegister(0).ReadValue(t.Context())
		knownbug.ExpectFailure(t, "refill-skips-last-holder", func(t require.TestingT) {
			require.True(t, err != nil || string(value) == "first", "value is %q", value)
		})
	})
}
