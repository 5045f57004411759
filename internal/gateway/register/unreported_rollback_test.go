package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestTwoOldLogsAreALossThoughNoDirectoryHasTheirPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithOldLogs(t, []string{"0", "1"}, answerAsNewLeader, answerAsNewLeader)
		s.settleLayout()
		time.Sleep(time.Minute)
		s.settleLayout()
		err := s.openRegister(0).CheckLoss(0, time.Now())
		knownbug.ExpectFailure(t, "two-old-register-logs-reuse-path", func(t require.TestingT) { require.ErrorIs(t, err, ErrMayBeLost) })
	})
}
