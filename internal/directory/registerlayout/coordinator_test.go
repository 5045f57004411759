package registerlayout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
)

// A node that became a member before its first reply would count as restarted.
func TestRefusedReportIsNotRecorded(t *testing.T) {
	c, received := &Coordinator{state: &replicated.State{}, reports: map[string]report{}}, protocol.RegisterReport{LogID: 1}
	_, err := c.SyncLayout(received)
	require.ErrorContains(t, err, "has not loaded")
	require.Empty(t, c.reports)

	c.startedAt = time.Now()
	_, err = c.SyncLayout(received)
	require.NoError(t, err)
	require.Len(t, c.reports, 1)
}

func TestNodeThatMissedVersion2LearnsOfItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Coordinator{state: &replicated.State{}, reports: map[string]report{}, startedAt: time.Now()}
		syncLayout := func(received protocol.RegisterReport) bool {
			update, err := c.SyncLayout(received)
			require.NoError(t, err)
			return update.HasVersion2Keys
		}
		require.False(t, syncLayout(protocol.RegisterReport{Node: "new"}))
		syncLayout(protocol.RegisterReport{Node: "upgraded", HasVersion2Keys: true})
		require.True(t, syncLayout(protocol.RegisterReport{Node: "new"}))
		time.Sleep(reportTimeout)
		require.False(t, syncLayout(protocol.RegisterReport{Node: "new"}))
	})
}
