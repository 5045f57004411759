package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestSubstitutionNeedsForceWhileBothHoldersOfAVolumeAreDown(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		expected := "site a cannot read all of 1 volume, such as " + a.nodes[0].writeVolume().ID.String()
		standby := a.startStandby(cluster.SiteB)
		request := protocol.SubstituteSiteRequest{Members: standby.addresses}
		a.nodes[0].stop()
		_, err := callSite(a, protocol.SubstituteSite, request) // fails for lack of a name table
		require.NotContains(t, err.Error(), "cannot read")

		a.nodes[1].stop()
		_, err = callSite(a, protocol.SubstituteSite, request)
		require.ErrorContains(t, err, "--force")
		require.ErrorContains(t, err, expected)
		report, err := a.trySubstitution(standby, true)
		require.NoError(t, err)
		require.Contains(t, report.Warnings[len(report.Warnings)-1], expected)
	})
}
