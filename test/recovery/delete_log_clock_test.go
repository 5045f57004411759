package recovery

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestRecoverySelectsTheDeletesOfGatewaysWithWrongClocks(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 3})
	var expected []string
	for site, offset := range []time.Duration{10 * time.Minute, -48 * time.Hour} {
		gateway := c.Sites[site].Nodes[0]
		expiring, upload := c.UploadWithTTL(gateway.URL, 100, 3600), c.UploadObject(gateway.URL, 100)
		setClockOffset(c, offset, gateway)
		c.WaitUntilReadStatus(gateway.URL, expiring, http.StatusServiceUnavailable)
		c.DeleteObject(gateway.URL, upload)
		expected = append(expected, upload.ID)
	}
	require.ElementsMatch(t, expected, strings.Fields(c.GetShell().RunCommand("admin", "recover", "--since", "1h", "--dry-run")))
}
