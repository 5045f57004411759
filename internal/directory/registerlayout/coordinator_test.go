package registerlayout

import (
	"testing"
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
