package recovery

import (
	"net/http"
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestGatewayThatRestartsWithoutItsDirectoryServesExpiringObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	gateway := c.Sites[0].Nodes[0]
	upload := c.UploadWithTTL(gateway.URL, 1000, 86_400)
	c.KillProcesses(c.Sites[0].Directory...)
	c.KillProcesses(gateway)
	c.StartProcesses(gateway)
	c.WaitUntilReadStatus(gateway.URL, upload, http.StatusOK)
}
