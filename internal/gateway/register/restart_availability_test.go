package register

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestUnusedKeyIsAcceptedAfterARestartBesideASilentHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.nodes["1"].isSilent.Store(true)
		s.cutPower("0")
		s.nodes["0"].StartRevision = s.layout.Load().Revision
		s.settleLayout()
		_, err := s.readChecked(0, 0) // the key may have been used before the restart
		if err != nil {
			require.ErrorIs(t, err, ErrRefillPending)
		}
		knownbug.ExpectFailure(t, "restart-beside-dead-holder-refuses-keys", func(t require.TestingT) { require.NoError(t, err) })
	})
}
