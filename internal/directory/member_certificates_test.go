package directory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestStatusWarnsOfAMembersExpiringCertificate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 3)
		member := site.members[(slices.Index(site.members, site.findLeader())+1)%len(site.members)]
		hasWarning := func(status protocol.SiteStatus) bool {
			return slices.ContainsFunc(status.Warnings, func(warning protocol.Warning) bool {
				return strings.Contains(warning.Text, "certificate_file expires at")
			})
		}
		require.False(t, hasWarning(site.getStatus()))
		offset := time.Until(site.network.NewOptions(site.site, cluster.DirectoryRole).Credentials.GetExpiry()) - 24*time.Hour
		member.stop()
		member.options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(offset) }
		site.startMember(member)
		site.awaitStatus("the status names the certificate", hasWarning)
	})
}
