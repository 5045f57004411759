package sitelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestKnownBugIdleSenderMissesAWrongMTU(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		l.setDropsLargeWrites(true, l.relays...)
		time.Sleep(10 * time.Minute)
		knownbug.ExpectFailure(t, "link-mtu-hangs-uploads", func(t require.TestingT) { require.ErrorIs(t, s.CheckDataPath(), ErrDataStalled) })

		openTestStream(s, Interactive).sendMessages(1, imageBytes, 2*dataStallTimeout)
		require.ErrorIs(t, s.CheckDataPath(), ErrDataStalled, "an upload detects the same fault")
	})
}
